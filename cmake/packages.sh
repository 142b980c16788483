# shellcheck shell=bash disable=SC2034
# The Debian 12 packages that each task needs, and helpers for ./run and .ci/run.

library_packages=(
  libbitstream-dev libboost1.81-dev libcctz-dev libcli11-dev libdecaf-dev libexpected-dev libfmt-dev
  libgmock-dev libgtest-dev libisal-dev libmimalloc-dev libprotozero-dev libsodium-dev
  libsrt-openssl-dev libssl-dev libsystemd-dev libtomlplusplus-dev libxxhash-dev nlohmann-json3-dev
  zlib1g-dev
)
# See Libraries.cmake.
library_packages+=(libsrt1.5-gnutls)
amd64_packages=(libipsec-mb-dev)
build_packages=(cmake g++ ninja-build pkgconf "${library_packages[@]}")
[[ $(uname -m) != x86_64 ]] || build_packages+=("${amd64_packages[@]}")
test_packages=(curl ffmpeg gstreamer1.0-plugins-good gstreamer1.0-tools
  python3 qemu-user rist-tools srt-tools tzdata)
packaging_packages=(dpkg-dev file)
# For packaging/unpack-debian, which needs no root with uidmap.
unpacking_packages=(mmdebstrap uidmap)
image_packages=(jq umoci "${unpacking_packages[@]}")
# Tests that need one of these are skipped without it. ./run test leaves them out, since they are
# large, and Debian starts nginx and Prometheus as services when it installs them.
integration_packages=(chromium iproute2 man-db nftables nginx-light openssl prometheus
  prometheus-alertmanager)
# For the scripts in tests/cases.
case_packages=(ethtool faketime gstreamer1.0-plugins-bad gstreamer1.0-plugins-ugly python3-numpy
  minisign python3-jsonschema tinyproxy-bin)
# For packaging/test/boot.
boot_packages=(e2fsprogs ffmpeg mmdebstrap qemu-system-x86)
# clang-tidy passes over system headers from version 22 on, which makes it four times as fast.
# The sanitized build uses the same version, so it compiles whatever clang-tidy does.
# tests/fuzz/run uses clang 19.
lint_packages=(clang-19 clang-22 clang-format-19 clang-tidy-22 flake8 git libclang-rt-19-dev
  libclang-rt-22-dev llvm-22 mypy shellcheck)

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

# run_ctest FOLDER OPTION...: ctest deals our processors out to the tests in real time. On a small
# machine each counts several times over, so that a test which asks for many still runs, by itself.
run_ctest() {
  local resources
  resources=$(realpath "$1")/processors.json
  python3 - >"$resources" <<'END'
import json, os
ours = sorted(os.sched_getaffinity(0))
each = [{"id": str(one), "slots": -(-6 // len(ours))} for one in ours]
print(json.dumps({"version": {"major": 1, "minor": 0}, "local": [{"processors": each}]}))
END
  ctest --test-dir "$1" --parallel "$(nproc)" --resource-spec-file "$resources" \
    --output-on-failure --no-tests=error --timeout 3600 "${@:2}"
}
