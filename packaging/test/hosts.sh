# shellcheck shell=bash disable=SC2029,SC2034,SC2087 # Words are meant to expand before they reach a host.
# The machines on which ./guide and ./manual follow the manual. $1 is the build folder.
#
# The hosts are network and mount namespaces, each with a scratch copy of the system's folders and no
# sight of the checkout. The package, apt and the nodes are real; the programs in ./stand-ins replace
# ssh, sudo and systemctl.
# The caller sets `names` to the hosts, and `tools` to the further programs that it needs.
# shellcheck disable=SC2154
readonly skipped=77
here=$(dirname "$(realpath "$0")")
source=$(dirname "$(dirname "$here")")
build=$(realpath "$1")

if [[ $$ != 1 ]]; then
  if ((EUID != 0)) || ! hash dpkg-shlibdeps ffmpeg ip "${tools[@]}" || ! unshare -mn true; then
    echo "Skipped: needs root, namespaces, dpkg-dev, iproute2, ffmpeg ${tools[*]}"
    exit $skipped
  fi
  # Whatever the test starts or mounts ends with the first process of the new namespaces.
  exec unshare --mount --net --pid --fork --kill-child --mount-proc "$0" "$build" "${@:2}"
fi

fail() {
  tail -n 8 "$HOSTS"/*/log
  echo "FAILED: $*"
  exit 1
}

scratch_copy() { # FOLDER, to be changed only in STORE
  mkdir -p "$2/upper" "$2/work"
  mount -t overlay overlay -o "lowerdir=$1,upperdir=$2/upper,workdir=$2/work" "$1"
}

add_host() { # NAME NUMBER
  local home=$HOSTS/$1 pid
  mkdir -p "$home/login"
  unshare --mount --net sleep infinity &
  pid=$!
  echo $pid >"$home/pid"
  until [[ $(<"/proc/$pid/comm") == sleep ]]; do sleep 0.01; done
  ip link add "port$2" master switch up type veth peer name eth0 netns $pid
  ssh "$1" "set -e; $(declare -f scratch_copy)
    ip address add 192.0.2.$2/24 dev eth0; ip link set eth0 up; ip link set lo up
    for folder in /etc /usr /var; do scratch_copy \$folder $home\$folder; done
    mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs '$source'; mount -t tmpfs tmpfs '$build' || true
    rm -f /var/lib/man-db/auto-update"
}

node_js=$(command -v node || true)
HOSTS=/srv
mount -t tmpfs tmpfs $HOSTS
cp -r "$here/stand-ins" "$HOSTS/bin"
export PATH=$HOSTS/bin:/usr/sbin:/usr/bin HOME=$HOSTS/home HOSTS
unset http_proxy
# Compressing the package, and undoing that on each host, only makes the tests longer.
export DPKG_DEB_COMPRESSOR_TYPE=none
scratch_copy /etc "$HOSTS/etc"
ip link add switch up type bridge
ip address add 192.0.2.100/24 dev switch
ip link set lo up
for index in "${!names[@]}"; do
  echo "192.0.2.$((index + 1)) ${names[index]}.example.net" >>/etc/hosts
done
for index in "${!names[@]}"; do add_host "${names[index]}.example.net" $((index + 1)); done
# The desk installs the package too. Overlays nest only so deep, so this comes after the hosts'.
for folder in /usr /var; do scratch_copy $folder "$HOSTS$folder"; done
mount -t tmpfs tmpfs /run
rm -f /var/lib/man-db/auto-update

mkdir -p "$HOME/checkout"
cd "$HOME/checkout" || exit
ln -s "$build" build
printf '#!/bin/sh\nexec "%s/packaging/build-deb" build dist\n' "$source" >run
chmod +x run
