#include "lab/kernel/internet.h"

#include <fmt/format.h>
#include <sched.h>

#include <fstream>

#include "os/net/file_descriptor.h"

namespace lockstep::test {
namespace {

void run(std::vector<std::string> launcher, const std::string& script) {
  launcher.insert(launcher.end(), {"sh", "-ec", script});
  if (lab::ChildProcess({.words = std::move(launcher), .errors = STDERR_FILENO}).wait() != 0) {
    throw std::runtime_error("this failed: " + script);
  }
}

}  // namespace

bool Internet::can_be_made() {
  return lab::ChildProcess(
             {.words = {"sh", "-c", "unshare -mn sh -c 'ip link && nft list tables'"}})
             .wait() == 0;
}

Internet::Internet() {
  checked(unshare(CLONE_NEWNET | CLONE_NEWNS), "cannot make namespaces");
  set_names("");
  at_router(fmt::format(R"(
      mount --make-rprivate /
      mkdir -p /run/netns
      mount -t tmpfs none /run/netns
      mount --bind {0}/hosts /etc/hosts
      echo 'hosts: files' > {0}/nsswitch.conf
      mount --bind {0}/nsswitch.conf /etc/nsswitch.conf
      ip link set lo up
      echo 1 > /proc/sys/net/ipv4/ip_forward
      echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
      echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad
      nft add table inet router
      nft 'add chain inet router passing {{ type filter hook forward priority 0; }}'
      nft 'add chain inet router own {{ type filter hook output priority 0; }}')",
                        folder_.path().string()));
}

void Internet::attach(const std::string& name, int number) const {
  // With one packet to a segment, each meets the MTU and the filters by itself, as on a wire.
  at_router(fmt::format(R"(
      ip netns add {0}
      ip link add {0} gso_max_segs 1 type veth peer name wan gso_max_segs 1 netns {0}
      ip address add 10.0.{1}.1/24 dev {0}
      ip address add 2001:db8:{1}::1/64 dev {0}
      ip link set {0} up)",
                        name, number));
  at(name, fmt::format(R"(
      echo 1 > /proc/sys/net/ipv4/conf/wan/promote_secondaries
      echo 0 > /proc/sys/net/ipv6/conf/wan/accept_dad
      ip address add 10.0.{0}.2/24 dev wan
      ip address add 2001:db8:{0}::2/64 dev wan
      ip link set wan up
      ip route add default via 10.0.{0}.1
      ip route add default via 2001:db8:{0}::1)",
                       number));
}

Internet::Host Internet::add_feed_link(const std::string& name, int number) const {
  at_router(fmt::format(R"(
      ip link add {0}-feed type veth peer name feed netns {0}
      ip address add 192.168.{1}.1/24 dev {0}-feed
      ip link set {0}-feed up
      ip -n {0} address add 192.168.{1}.2/24 dev feed
      ip -n {0} link set feed up
      ip -n {0} link set lo up)",
                        name, number));
  const std::uint32_t network = 0xc0a80000U + (256U * number);
  return {name, Address::v4(network + 1, 0), Address::v4(network + 2, 0)};
}

Internet::Host Internet::add_host(const std::string& name, int number) {
  attach(name, number);
  return add_feed_link(name, number);
}

Internet::Host Internet::add_host_behind_nat(const std::string& name, int number) {
  attach(name + "-nat", number);
  at_router("ip netns add " + name);
  at(name + "-nat", fmt::format(R"(
      ip link add lan type veth peer name wan netns {0}
      ip address add 172.16.0.1/24 dev lan
      ip link set lan up
      echo 1 > /proc/sys/net/ipv4/ip_forward
      nft add table ip nat
      nft 'add chain ip nat arriving {{ type nat hook prerouting priority dstnat; }}'
      nft 'add chain ip nat leaving {{ type nat hook postrouting priority srcnat; }}'
      nft 'add chain ip nat own {{ type filter hook input priority 0; policy drop; }}'
      nft add rule ip nat leaving oifname wan masquerade fully-random)",
                                name));
  at(name, R"(
      ip address add 172.16.0.2/24 dev wan
      ip link set wan up
      ip route add default via 172.16.0.1)");
  return add_feed_link(name, number);
}

void Internet::at_router(const std::string& script) const { run({}, script); }

void Internet::at(const std::string& host, const std::string& script) const {
  run({"ip", "netns", "exec", host}, script);
}

void Internet::set_names(const std::string& lines) const {
  std::ofstream(folder_.path() / "hosts") << lines << '\n';
}

}  // namespace lockstep::test
