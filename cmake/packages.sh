# shellcheck shell=bash disable=SC2034
# The Debian 12 packages that each task needs, and helpers for ./run and .ci/run.

library_packages=(
  libbitstream-dev libboost1.81-dev libcli11-dev libexpected-dev libfmt-dev libgmock-dev
  libgtest-dev libisal-dev libprotozero-dev libsodium-dev libsrt-openssl-dev libssl-dev
  libsystemd-dev libtomlplusplus-dev libxxhash-dev nlohmann-json3-dev zlib1g-dev
)
amd64_packages=(libipsec-mb-dev)
build_packages=(cmake g++ ninja-build pkgconf "${library_packages[@]}")
[[ $(uname -m) != x86_64 ]] || build_packages+=("${amd64_packages[@]}")
test_packages=(curl ffmpeg gstreamer1.0-plugins-good gstreamer1.0-tools
  python3 qemu-user rist-tools srt-tools)
packaging_packages=(dpkg-dev file)
# For packaging/unpack-debian, which needs no root with uidmap.
unpacking_packages=(mmdebstrap uidmap)
image_packages=(jq umoci "${unpacking_packages[@]}")
# Tests that need one of these are skipped without it. ./run test leaves them out, since they are
# large, and Debian starts nginx and Prometheus as services when it installs them.
integration_packages=(chromium iproute2 man-db nftables nginx-light openssl prometheus)
# For the scripts in tests/cases.
case_packages=(ethtool faketime gstreamer1.0-plugins-bad gstreamer1.0-plugins-ugly python3-numpy
  python3-jsonschema)
# For packaging/test/boot.
boot_packages=(e2fsprogs ffmpeg mmdebstrap qemu-system-x86)
# clang-tidy passes over system headers from version 22 on, which makes it four times as fast.
# tests/fuzz/run uses clang 19.
lint_packages=(clang-19 clang-format-19 clang-tidy-22 flake8 git libclang-rt-19-dev mypy shellcheck)

install_packages() {
  local package missing=() as_root=()
  if ! command -v dpkg-query >/dev/null; then
    echo "This is not Debian; assuming that the equivalents of these are installed: $*" >&2
    return
  fi
  for package in "$@"; do
    [[ $(dpkg-query -W -f='${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] ||
      missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0
  echo "Installing ${missing[*]}" >&2
  ((EUID == 0)) || as_root=(sudo)
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq -y -o DPkg::Lock::Timeout=300 --no-install-recommends "${missing[@]}"
}

# hls.js, which is built into the program, and the tools that test the pages.
install_web_packages() {
  command -v npm >/dev/null || install_packages ca-certificates nodejs npm
  [[ web/node_modules -nt web/package-lock.json ]] || npm ci --prefix web --no-audit --no-fund
}

# One compiler for each core, or for each $1 GiB of memory if that is fewer.
build_jobs() {
  awk -v cores="$(nproc)" -v each="$1" '/^MemTotal/ { room = int($2 / 2^20 / each + 0.5)
    print (room < 1 ? 1 : room < cores ? room : cores) }' /proc/meminfo
}

# Many tests run several processes in real time, and a timer on each processor that watches for
# stalls. A host also takes far more from a virtual machine that is full. So each gets five cores.
test_jobs() { echo $(($(nproc) < 5 ? 1 : $(nproc) / 5)); }
