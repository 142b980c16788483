#include "app/program/port.h"

#include <fmt/core.h>

#include "app/program/stuck_node.h"
#include "os/net/inheritance.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr size_t kDatagramsPerClockReading = 8;
/// Over the average rate: a keyframe or a catch-up from two parents, with repairs.
constexpr double kBurstFactor = 12;
/// In datagrams a second. Reading fewer takes under a twentieth of a processor.
constexpr double kThickRate = 20'000;
constexpr Duration kKeysLentFor = 1s;
/// Debian's default is a fifth of this, which holds under 200 packets.
constexpr int kEnoughBufferBytes = 1 << 20;

std::string lasting_name(const Address& listen) { return "port " + listen.to_string(); }

}  // namespace

void Port::try_listen(const Address& listen) {
  if (!has_inherited(lasting_name(listen))) std::ignore = UdpSocket(listen);
}

Port::Port(const Address& listen, Role role, const std::vector<LinePlace>& lines, EventSink& events)
    : events_(events),
      listen_(listen),
      first_(stations_.try_emplace(0, listen, lasting_name(listen)).first->second),
      lines_(lines) {
  if (role == Role::kEdge) rotation_.emplace(listen.port != 0);
  if (first_.socket.buffer_bytes() >= kEnoughBufferBytes) return;
  events_.report({.severity = Severity::kWarning,
                  .name = "small_buffers",
                  .message = fmt::format("the kernel grants socket buffers of only {0} KiB, so "
                                         "bursts may need repair; run sysctl -w "
                                         "net.core.rmem_max={1} net.core.wmem_max={1}",
                                         first_.socket.buffer_bytes() >> 10, kSocketBufferBytes)});
}

void Port::set_tunnels(const TunnelSettings& settings, HelperThreads& helpers) {
  if (tunnels_ && tunnels_->settings() == settings) return;
  tunnels_.reset();
  try {
    if (!settings.targets.empty()) tunnels_.emplace(settings, address(), helpers, events_);
  } catch (const std::runtime_error& error) {
    events_.report({Severity::kWarning, "tcp_failed",
                    std::string("there is no way by TCP until a reload: ") + error.what()});
  }
}

bool Port::receive(Host& host, LocalTime until) {
  size_t count = 0;
  behind_ = false;
  for (auto& [turn, station] : stations_) count += receive(turn, station, host, until);
  return count > 0;
}

size_t Port::receive(PortRotation::Turn turn, Station& station, Host& host, LocalTime until) {
  size_t count = 0;
  LocalTime now = received_at_ = local_now();
  const OpeningReceiver::Lender lender = [&host](std::uint32_t index) {
    return host.links().lend_key(index);
  };
  std::optional<std::pair<Address, Address>> ends;
  LineIndex line = 0;
  std::optional<Address> tunnelled;
  station.receiver.begin_turn();
  while (true) {
    const OpeningReceiver::Arrival arrival = station.receiver.next(lender);
    if (arrival.datagram == nullptr) break;
    const ReceivedDatagram& datagram = *arrival.datagram;
    if (++count % kDatagramsPerClockReading == 0 || datagram.arrived > now) now = local_now();
    // Most datagrams continue a run from one peer.
    if (!ends || ends->first != datagram.from || ends->second != datagram.to) {
      ends = {datagram.from, datagram.to};
      line = static_cast<LineIndex>(lines_.line_of(datagram.to));
      replies_[line].note(now, datagram.from, datagram.to);
      if (tunnels_) tunnelled = tunnels_->note_arrival(now, datagram.from);
      if (rotation_ && !tunnelled) rotation_->note_heard({line, datagram.from}, turn);
      last_to_.reset();
    }
    drops_ +=
        datagram.drops - std::exchange(station.drops, datagram.drops).value_or(datagram.drops);
    host.handle_datagram(now, datagram.arrived, line, tunnelled.value_or(datagram.from),
                         datagram.bytes, arrival.opened_by, arrival.lasts);
    if (now >= until) {
      behind_ = true;
      break;
    }
  }
  received_at_ = now;
  station.received_since_review += count;
  return count;
}

MutableBytes Port::add_datagrams(LineIndex line, const Address& to, size_t size, size_t count) {
  if (last_to_ != std::pair(line, to)) {
    last_to_ = {line, to};
    last_door_ = tunnels_ && line == 0 ? tunnels_->door_for(received_at_, to) : std::nullopt;
    last_from_ = last_door_ ? Origin{} : origin_for(line, to);
    last_sender_ = &(last_door_ ? first_ : station_for(line, to)).sender;
    if (!last_from_ || has_left_) last_sender_ = nullptr;
  }
  if (last_sender_ != nullptr)
    return last_sender_->add(last_door_.value_or(to), size, *last_from_, count);
  discarded_.resize(size);
  return discarded_;
}

void Port::seal(const Cipher& key, MutableBytes datagrams, size_t size) {
  if (last_sender_ != nullptr) last_sender_->seal(key, datagrams, size);
}

void Port::end_run() {
  for (auto& [turn, station] : stations_) station.sender.end_run();
}

std::optional<Origin> Port::origin_for(LineIndex line, const Address& to) {
  return lines_.origin(line, to, replies_[line].source_for(received_at_, to));
}

Port::Station& Port::station_for(LineIndex line, const Address& to) {
  if (!rotation_) return first_;
  try {
    const PortRotation::Turn turn = rotation_->note_sent(received_at_, {line, to});
    return stations_.try_emplace(turn, Address{listen_.ip, 0}).first->second;
  } catch (const std::system_error&) {
    // The host is out of descriptors or ports for now.
    return first_;
  }
}

bool Port::is_full(LineIndex line, const Address& to) {
  const auto station = stations_.find(rotation_ ? rotation_->port_of({line, to}) : 0);
  if (station == stations_.end() || !station->second.sender.is_any_full()) return false;
  const std::optional<Origin> from = origin_for(line, to);
  return from && station->second.sender.is_full(to, *from);
}

void Port::set_origins(LineOrigins origins) {
  if (origins == lines_.origins()) return;
  lines_.set_origins(std::move(origins));
  replies_ = {};
}

void Port::flush() {
  last_to_.reset();
  last_sender_ = nullptr;
  for (auto& [turn, station] : stations_) {
    station.sender.flush();
    report(station.sender.take_failures());
  }
}

void Port::leave() {
  for (auto& [turn, station] : stations_) station.receiver.stop_thread();
  first_.sender.stop_thread();
  flush();
  has_left_ = true;
  tunnels_.reset();
  tunnel_server_.reset();
}

void Port::allow_threads(size_t threads, std::optional<Priority> priority) {
  const SpareThread::Terms terms{priority, end_stuck_node};
  const bool is_server = !rotation_;
  if (is_server && threads > 1) sending_thread_ = terms;
  if (threads > (is_server ? 2 : 1)) receiving_thread_ = terms;
}

void Port::note_turn(LocalTime now, Duration length) {
  sending_time_ = first_.sender.take_thread_time();
  Duration work = length + sending_time_;
  for (auto& [turn, station] : stations_) work += station.receiver.take_thread_time();
  load_.note_turn(now, work);
  const bool is_pressed = load_.needs_threads();
  first_.sender.use_thread(is_pressed ? sending_thread_ : std::nullopt);
  for (auto& [turn, station] : stations_)
    station.receiver.use_thread(is_pressed && station.is_thick ? receiving_thread_ : std::nullopt);
}

void Port::report(const SendFailures& failures) {
  // The host's own firewall may refuse each try of UDP, and the log has said once that it fails.
  if (failures.datagrams == 0 || is_on_tcp()) return;
  // How the kernel refuses a source address or an interface that this host no longer has.
  const bool is_gone =
      failures.error == ENETUNREACH || failures.error == EINVAL || failures.error == ENODEV;
  // The status names a dead line once, where this would for every check that is sent to it.
  if (is_gone && origins().size() > 1) return;
  if (is_gone && replies_[0].source_for(received_at_, failures.to) != Address{}) {
    replies_ = {};
    return;
  }
  const std::string why = failures.error == ENOBUFS
                              ? "this host's own queue towards the peer is full"
                              : std::generic_category().message(failures.error);
  events_.report({.severity = Severity::kWarning,
                  .name = "send_failed",
                  .message = "cannot send: " + why,
                  .fields = {{"to", failures.to.to_string()}, {"packets", failures.datagrams}}});
}

void Port::review(LocalTime now) {
  const double seconds = to_seconds(now - std::exchange(reviewed_at_, now));
  const bool forgets_keys = now >= forget_keys_at_;
  if (forgets_keys) forget_keys_at_ = now + kKeysLentFor;
  double packets_a_second = 0;
  for (auto& [turn, station] : stations_) {
    const double rate =
        static_cast<double>(std::exchange(station.received_since_review, 0)) / seconds;
    station.is_thick = rate > kThickRate;
    packets_a_second += rate;
    if (forgets_keys) station.receiver.forget_keys();
  }
  const double room = static_cast<double>(first_.socket.buffer_bytes()) / kDefaultPacketBytes;
  patience_ = from_seconds(room / (kBurstFactor * (packets_a_second + 1)));
  if (tunnels_) tunnels_->review(now);
  if (tunnel_server_ && tunnel_server_->take_refusal()) {
    events_.report({Severity::kWarning, "tcp_failed",
                    "a caller by TCP was turned away, as other nodes hold every place"});
  }
  if (!rotation_) return;
  flush();
  rotation_->forget_idle(now);
  std::erase_if(stations_,
                [this](const auto& entry) { return !rotation_->is_in_use(entry.first); });
}

void Port::watch(std::vector<pollfd>& watched, bool listening) const {
  for (const auto& [turn, station] : stations_) {
    if (listening) station.receiver.watch(watched);
    station.sender.watch(watched);
  }
}

}  // namespace lockstep
