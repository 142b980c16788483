#include "os/io/srt_call_ports.h"

#include <algorithm>
#include <list>
#include <mutex>

#include "os/io/route.h"
#include "os/net/os_clock.h"

namespace lockstep::io {
namespace {

/// One thread sends for all of a port's calls, and one receives.
constexpr size_t kMostCalls = 16;
/// Far longer than the pause between two tries.
constexpr Duration kKeptFor = 30s;

/// What the calls from one port have in common.
struct Kind {
  StreamUrl url;
  Address own;
  int bound_interface = 0;
  /// A line that is full fills the socket's buffer, and must hold up no call by another.
  std::optional<int> way_out;

  bool operator==(const Kind&) const = default;
};

struct Port {
  Kind kind;
  /// Never connected. libsrt keeps the port for as long as this is open.
  SrtSocket anchor;
  Address own;
  std::shared_ptr<SrtPeers> record;
  /// Some listeners tell their callers apart by address alone, so no peer is here twice.
  std::map<Address, std::weak_ptr<const void>> calls;
  LocalTime used_at;
};

struct Ports {
  InheritingMutex mutex;
  std::list<Port> all;
};

/// Made after libsrt has started, so that it goes before that stops.
Ports& ports() {
  static Ports ports;
  return ports;
}

void close_one_unused(std::list<Port>& all, LocalTime now) {
  for (Port& port : all) {
    if (!port.calls.empty()) port.used_at = now;
    std::erase_if(port.calls, [](const auto& call) { return call.second.expired(); });
  }
  const auto unused =
      std::ranges::find_if(all, [now](const Port& port) { return port.used_at + kKeptFor < now; });
  if (unused != all.end()) all.erase(unused);
}

}  // namespace

SrtCallPort lease_srt_call_port(const StreamUrl& url, const Place& place,
                                std::string_view failure) {
  const Kind kind{url.srt_port(), place.own, place.interface, interface_towards(place.address)};
  const std::lock_guard lock(ports().mutex);
  std::list<Port>& all = ports().all;
  close_one_unused(all, local_now());
  auto port = std::ranges::find_if(all, [&](const Port& one) {
    return one.kind == kind && one.calls.size() < kMostCalls && !one.calls.contains(place.address);
  });
  if (port == all.end()) {
    SrtSocket anchor(kind.url);
    UdpSocket socket = anchor.bind(place, /*shared=*/false, failure);
    const Address own = socket.address();
    port = all.insert(all.end(), {kind, std::move(anchor), own,
                                  std::make_shared<SrtPeers>(std::move(socket), place.address)});
  }
  const auto end_call = [record = port->record, peer = place.address](const void* /*port*/) {
    record->end_call(local_now(), peer);
  };
  const std::shared_ptr<const void> lease(&*port, end_call);
  port->calls[place.address] = lease;
  port->used_at = local_now();
  port->record->note_call(place.address);
  return {port->own, port->record, lease};
}

void close_srt_call_ports() {
  const std::lock_guard lock(ports().mutex);
  ports().all.clear();
}

}  // namespace lockstep::io
