#include "os/io/rist_link.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "os/net/os_clock.h"

namespace lockstep::io {
namespace {

constexpr size_t kMostPeers = 16;
/// The members of a group cost no more than their reports.
constexpr size_t kMostPeersInGroup = 1024;
constexpr Duration kAnswersWithin = 1s;
constexpr Duration kTrialLasts = 2s;
/// Two keep-alives, and many reports.
constexpr Duration kMakesSenseWithin = 2s;
constexpr Duration kLongestRoundTrip = 5s;
constexpr std::string_view kNoAnswer =
    "the peer does not answer; check its address, profile and secret";

std::string_view explain(rist::Refusal refusal) {
  switch (refusal) {
    case rist::Refusal::kNotEncrypted:
      return "has no secret";
    case rist::Refusal::kEncrypted:
      return "has a secret while this URL has none";
    case rist::Refusal::kWrongSecret:
      return "has another secret";
    case rist::Refusal::kUserName:
      return "logs in with a user name; give both ends a secret instead";
    case rist::Refusal::kNotMainProfile:
      break;
  }
  return "does not speak this profile of RIST";
}

}  // namespace

RistLink::RistLink(const StreamUrl& url, Worker& worker, Owner& owner, const rist::SentFlow* flow)
    : url_(url),
      worker_(worker),
      owner_(owner),
      id_(flow != nullptr ? flow->id() : std::random_device()() & ~rist::kRepairBit),
      ports_(std::make_unique<RistPorts>(url, worker.locate(url), polled_,
                                         flow != nullptr ? flow->origin() : rist::Origin{})),
      entry_(url.passphrase, url.key_bytes.value_or(16), url.rist.key_rotation),
      strangers_(url.passphrase),
      opened_(local_now()),
      next_keep_alive_(url.rist_simple ? kNever : kLongAgo) {
  if (!url.rist_simple || url.listener || !is_group()) return;
  try {
    ports_->join_group(url, polled_);
  } catch (const std::system_error& error) {
    worker.warn(fmt::format("{}, so requests that go to the group get no repair", error.what()));
  }
}

std::string RistLink::describe() const {
  return (url_.listener ? "listening on " : "calling ") + ports_->place().address.to_string();
}

void RistLink::read() {
  for (std::unique_ptr<RistPorts>* ports : {&ports_, &trial_}) {
    if (!*ports) continue;
    const std::optional<LocalTime> before = answered_;
    (*ports)->read([&](const ReceivedDatagram& datagram) {
      if (!is_caller() || datagram.from.ip == (*ports)->place().address.ip) return take(datagram);
      pass_over(datagram, "is not the address that was called");
    });
    if (answered_ == before) continue;
    if (ports == &trial_) std::swap(ports_, trial_);
    trial_.reset();
  }
}

void RistLink::take(const ReceivedDatagram& datagram) {
  if (entry_.is_reflection(datagram.bytes)) return;
  const auto known = peers_.find(datagram.from);
  Peer* peer = known != peers_.end() ? &known->second : nullptr;
  rist::TunnelExit& tunnel = peer != nullptr ? peer->tunnel : strangers_;
  const auto contents = url_.rist_simple ? rist::TunnelExit::Contents{.packet = datagram.bytes}
                                         : tunnel.unwrap(datagram.arrived, datagram.bytes);
  if (!contents) return refuse(datagram.from, contents.error());

  const std::optional<rist::Report> report = rist::parse_report(contents->packet);
  if (!report && !contents->is_keep_alive) return take_packet(datagram, *contents, peer);
  // In a group, senders hear other senders, and receivers hear other receivers.
  const bool is_from_sender = !report || report->date_mark;
  if (is_multicast(datagram.to) && is_from_sender != url_.is_input) return;
  if (!contents->trusted) tunnel.trust();
  peer = admit(datagram);
  if (peer == nullptr || !report) return;
  peer->ports = contents->ports.reversed();
  take_report(datagram, *peer, *report);
}

void RistLink::take_packet(const ReceivedDatagram& datagram,
                           const rist::TunnelExit::Contents& contents, Peer* peer) {
  if (contents.packet.empty()) {
    return pass_over(datagram, contents.trusted ? "sends neither RTP nor RTCP in its tunnel"
                                                : "sends no report that shows the same secret");
  }
  const std::optional<RtpPacket> packet = parse_rtp(contents.packet);
  const std::uint32_t flow = packet ? packet->source & ~rist::kRepairBit : 0;
  if (!contents.trusted) {
    // A sender that has changed its key still names its flow.
    if (packet && peer != nullptr && peer->flow == flow) {
      peer->tunnel.trust();
    } else if (packet && packet->carries_transport_stream()) {
      return pass_over(datagram, "sends no report that shows the same secret");
    } else {
      return refuse(datagram.from, rist::Refusal::kWrongSecret);
    }
  }
  if (!packet) {
    return is_rtcp(contents.packet)
               ? pass_over(datagram, "sends RTCP without the report and name that RIST needs")
               : refuse(datagram.from, rist::Refusal::kNotMainProfile);
  }
  if (url_.rist.names_to_port && !url_.rist_simple && contents.ports.to != url_.rist.to_port)
    return pass_over(datagram, fmt::format("sends to the virtual port {}", contents.ports.to));
  if (peer != nullptr) peer->flow = flow;
  owner_.on_packet(datagram, *packet);
}

RistLink::Peer* RistLink::admit(const ReceivedDatagram& datagram) {
  auto known = peers_.find(datagram.from);
  if (known == peers_.end()) {
    const size_t most = is_group() && !url_.is_input ? kMostPeersInGroup : kMostPeers;
    if (peers_.size() == most) {
      worker_.warn(
          fmt::format("refused {}: the limit is {} peers", datagram.from.to_string(), most));
      return nullptr;
    }
    Peer newcomer{.address = datagram.from,
                  .joined = datagram.arrived,
                  .ports = report_ports(),
                  .tunnel = std::exchange(strangers_, rist::TunnelExit(url_.passphrase))};
    known = peers_.emplace(datagram.from, std::move(newcomer)).first;
    passed_over_.erase(datagram.from);
    next_report_ = kLongAgo;
    if (!url_.rist_simple) next_keep_alive_ = kLongAgo;
    if (is_caller()) worker_.note_answer();
  }
  Peer& peer = known->second;
  if (url_.listener && !is_multicast(datagram.to)) peer.calls = datagram.to;
  answered_ = peer.heard = datagram.arrived;
  return &peer;
}

void RistLink::take_report(const ReceivedDatagram& datagram, Peer& peer,
                           const rist::Report& report) {
  peer.source = report.source & ~rist::kRepairBit;
  peer.hearing.add(datagram.arrived, report);
  if (report.date_mark) {
    peer.date_mark = *report.date_mark;
    peer.date_mark_at = datagram.arrived;
  }
  if (std::optional<rist::Report::Echo> echo = report.echo_request) {
    echo->held = local_now() - datagram.arrived;
    send(peer, {.echo_answer = std::move(echo)});
  }
  if (report.echo_answer && report.echo_answer->source == id_) {
    const std::uint64_t since =
        datagram.arrived.time_since_epoch().count() - report.echo_answer->time;
    if (Duration{since} >= 0s && Duration{since} < kLongestRoundTrip) {
      const Duration trip = std::max(Duration{since} - report.echo_answer->held, Duration{});
      peer.round_trip = ((7 * peer.round_trip.value_or(trip)) + trip) / 8;
    }
  }
  owner_.on_report(peer, report);
}

void RistLink::refuse(const Address& from, rist::Refusal refusal) {
  worker_.warn(fmt::format("refused {}, which {}", from.to_string(), explain(refusal)));
}

void RistLink::pass_over(const ReceivedDatagram& datagram, std::string_view reason) {
  const auto peer = peers_.find(datagram.from);
  if (peer != peers_.end() && (peer->second.flow || !url_.is_input)) return;
  std::erase_if(passed_over_, [&](const auto& one) {
    return datagram.arrived - one.second > 3 * kMakesSenseWithin;
  });
  if (passed_over_.size() < kMostPeers) passed_over_.emplace(datagram.from, datagram.arrived);
  const auto since = passed_over_.find(datagram.from);
  if (since == passed_over_.end() || datagram.arrived - since->second < kMakesSenseWithin) return;
  worker_.warn(fmt::format("ignoring {}, which {}", datagram.from.to_string(), reason));
}

void RistLink::keep_up() {
  worker_.leave_if_moved();
  const LocalTime now = local_now();
  if (now >= next_report_) {
    next_report_ = now + kReportEvery;
    std::erase_if(peers_, [&](const auto& peer) {
      return now - peer.second.heard > url_.rist.peer_gone_after;
    });
    if (is_caller()) call_again(now);
    send_reports();
  }
  if (now >= next_keep_alive_) {
    next_keep_alive_ = now + url_.rist.keep_alive_every;
    send_keep_alives();
  }
}

void RistLink::call_again(LocalTime now) {
  const Duration patience = !answered_ && worker_.is_trying_another()
                                ? kAnswersWithin
                                : url_.latency + url_.rist.peer_gone_after;
  if (now - answered_.value_or(opened_) <= patience || now < next_trial_) return;
  next_trial_ = now + kTrialLasts;
  trial_.reset();
  const std::vector<Place> places = worker_.look_again(url_);
  // A fixed port can make only one call at a time.
  const bool must_choose = places.size() > 1 && (!answered_ || url_.local_port != 0);
  if (must_choose || std::ranges::count(places, ports_->place()) == 0) {
    throw std::runtime_error(std::string(kNoAnswer));
  }
  if (url_.local_port != 0) return;
  trial_ = std::make_unique<RistPorts>(url_, places[++trials_ % places.size()], polled_);
}

void RistLink::send_reports() {
  if (url_.listener) {
    for (const auto& [address, peer] : peers_) send(peer, owner_.report_for(&peer));
    return;
  }
  const Peer* peer = is_caller() && !peers_.empty() ? &peers_.begin()->second : nullptr;
  const rist::Ports ports = peer != nullptr && peer->ports.addresses ? peer->ports : report_ports();
  const Bytes report = rist::write_report(signed_report(owner_.report_for(peer)));
  const ByteView datagram = wrapped(ports, report);
  ports_->send_report({}, ports_->report_address(), datagram);
  if (trial_) trial_->send_report({}, trial_->report_address(), datagram);
  trial_wants_packet_ = true;
}

void RistLink::send_keep_alives() {
  if (url_.listener && peers_.empty()) return;
  const ByteView datagram = entry_.keep_alive(id_);
  if (url_.listener) {
    for (const auto& [address, peer] : peers_) ports_->send_report(peer.calls, address, datagram);
    return;
  }
  ports_->send_report({}, ports_->report_address(), datagram);
  if (trial_) trial_->send_report({}, trial_->report_address(), datagram);
}

bool RistLink::report_if_unanswered() {
  if (!is_caller() || !peers_.empty()) return false;
  if (local_now() - opened_ > kAnswersWithin) worker_.report_retry(kNoAnswer);
  return true;
}

rist::Report RistLink::signed_report(rist::Report report) const {
  report.source = id_;
  report.name = url_.stream_id.empty() ? "lockstep" : url_.stream_id;
  return report;
}

rist::Ports RistLink::report_ports() const {
  rist::Ports ports = feed_ports();
  ++ports.from;
  ++ports.to;
  return ports;
}

ByteView RistLink::wrapped(rist::Ports ports, ByteView packet) {
  return url_.rist_simple ? packet : entry_.wrap(ports, packet);
}

bool RistLink::send_to_all(ByteView packet) {
  if (url_.listener && peers_.empty()) return true;
  const ByteView datagram = wrapped(feed_ports(), packet);
  if (trial_ && std::exchange(trial_wants_packet_, false)) {
    std::ignore = trial_->send_feed({}, trial_->place().address, datagram);
  }
  if (!url_.listener) return ports_->send_feed({}, ports_->place().address, datagram);
  // Once one has had it, it keeps its number, and the others can ask for it.
  bool has_left = false;
  for (const auto& [address, peer] : peers_) {
    has_left |= ports_->send_feed(peer.calls, address, datagram);
  }
  return has_left;
}

bool RistLink::send(const Peer& peer, ByteView packet) {
  if (!url_.listener) return send_to_all(packet);
  return ports_->send_feed(peer.calls, peer.address, wrapped(feed_ports(), packet));
}

void RistLink::send(const Peer& peer, rist::Report report) {
  ports_->send_report(peer.calls, peer.address,
                      wrapped(peer.ports, rist::write_report(signed_report(std::move(report)))));
}

}  // namespace lockstep::io
