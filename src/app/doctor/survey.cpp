#include "app/doctor/survey.h"

#include <algorithm>
#include <cmath>

#include "core/base/codec.h"

namespace lockstep {
namespace {

constexpr size_t kMostErrands = 256;
/// More would load a thin line enough to spoil both the measurement and a running node's feed.
constexpr int kProbingAtOnce = 8;
constexpr Duration kConnectWithin = 3s;
constexpr Duration kWaitForAnswers = 1s;
constexpr size_t kProbes = 240;
constexpr int kAskEvery = 16;

Visit::Kind kind_of_probe(size_t number) {
  constexpr size_t kCycle = 16;
  return number % kCycle < Visit::kKinds ? static_cast<Visit::Kind>(number % kCycle)
                                         : Visit::kSmall;
}

}  // namespace

double Visit::loss() const {
  const Tally& small = probes[kSmall];
  return 1 - std::sqrt(static_cast<double>(small.answered) / std::max(small.sent, 1));
}

bool Visit::is_blocked(Kind kind) const {
  const Tally& tally = probes.at(kind);
  const double round_trip_loss = 1 - std::pow(1 - loss(), 2);
  return tally.answered == 0 && std::pow(round_trip_loss, tally.sent) < 0.001;
}

Survey::Survey(Credentials credentials, const SecretSeed& seed, DatagramSink& network,
               const std::vector<Address>& join, LocalTime now, std::vector<LineSettings> lines,
               std::vector<std::string> feeds)
    : links_(std::move(credentials), "", seed, network, *this, *this, Presence::kVisitor,
             std::move(lines)),
      feeds_(std::move(feeds)) {
  for (const Address& address : join) add_errand(now, address, std::nullopt);
}

void Survey::add_errand(LocalTime now, const Address& address,
                        std::optional<Router::Server> listed) {
  for (Errand& errand : errands_) {
    if (errand.visit.address != address) continue;
    if (listed) errand.visit.listed = listed;
    return;
  }
  if (errands_.size() == kMostErrands) return;
  errands_.push_back({.visit = {address, std::move(listed)}, .ends_at = now + kConnectWithin});
}

void Survey::handle_datagram(LocalTime now, LocalTime arrived, LineIndex line, const Address& from,
                             MutableBytes datagram) {
  links_.handle_datagram(now, arrived, line, from, datagram);
}

void Survey::advance(LocalTime now) {
  int probing = 0;
  for (Errand& errand : errands_) {
    if (errand.done) continue;
    links_.dial(now, errand.visit.address, errand.peer ? Urgency::kBackground : Urgency::kFeed);
    const Peer* peer = links_.find(errand.visit.address);
    if (peer != nullptr && !errand.peer) {
      errand.peer = peer->id;
      errand.visit.certificate = peer->certificate;
      errand.visit.lines = peer->lines.count;
      errand.ends_at = kNever;
    }
    if (errand.peer && errand.sent_at.size() < kProbes && ++probing <= kProbingAtOnce) {
      step(now, errand);
    }
    errand.done = now >= errand.ends_at;
    if (errand.done && errand.peer) {
      std::ranges::copy_if(links_.paths(*errand.peer),
                           std::back_inserter(errand.visit.working_paths),
                           [&](const Path& path) { return links_.works(now, path); });
    }
  }
  links_.advance(now);
}

void Survey::step(LocalTime now, Errand& errand) {
  // A node that is known by two addresses has one link, so it is measured once.
  const auto first = std::ranges::find(errands_, errand.peer, &Errand::peer);
  if (&*first != &errand && errand.steps == 0) {
    errand.ends_at = now;
    return;
  }
  if (errand.steps++ % kAskEvery == 0) {
    for (const std::string& feed : feeds_) {
      if (!errand.visit.feeds.contains(feed))
        links_.send(now, *errand.peer, encode_message(VisitType::kDescribe, feed));
    }
    if (!errand.has_directory) {
      links_.send(now, *errand.peer,
                  encode_message(VisitType::kDirectory, ServerPage{errand.servers_read}));
    }
  }
  // The description says what size to try.
  if (!errand.visit.description) {
    if (errand.steps * kStep >= kConnectWithin) errand.ends_at = now;
    return;
  }
  send_probe(now, errand);
  if (errand.sent_at.size() == kProbes) errand.ends_at = now + kWaitForAnswers;
}

void Survey::send_probe(LocalTime now, Errand& errand) {
  const size_t full = errand.visit.packet_bytes() - kIpUdpBytes - kSealBytes;
  const Visit::Kind kind = kind_of_probe(errand.sent_at.size());
  TrialPacket probe{.number = static_cast<std::uint16_t>(errand.sent_at.size())};
  if (kind == Visit::kFullBack) probe.answer_bytes = full;
  if (kind == Visit::kLargest) probe.answer_bytes = kLargestMessageBytes;
  Bytes message = encode_message(VisitType::kProbe, probe);
  if (kind == Visit::kFullOut) message.resize(full);
  if (kind == Visit::kLargest) message.resize(kLargestMessageBytes);
  links_.send(now, *errand.peer, message);
  errand.sent_at.push_back(now);
  ++errand.visit.probes.at(kind).sent;
}

void Survey::handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path /*path*/,
                            ByteView message) {
  const auto errand = std::ranges::find_if(
      errands_, [&](const Errand& one) { return one.peer == from.id && one.steps > 0; });
  if (errand == errands_.end()) return;
  const VisitType type{message.front()};
  const ByteView body = message.subspan(1);
  if (type == VisitType::kDescribe) {
    const auto answer =
        decode_body<std::tuple<std::string, Description, std::optional<Duration>>>(body);
    if (!answer) return;
    const auto& [feed, description, age] = *answer;
    if (std::ranges::count(feeds_, feed) == 0) return;
    Visit& visit = errand->visit;
    visit.feeds[feed] = {description, age};
    if (feed == feeds_.front()) std::tie(visit.description, visit.feed_age) = visit.feeds[feed];
  } else if (type == VisitType::kDirectory) {
    if (const auto page = decode_body<ServerPage>(body)) take_directory(now, *errand, *page);
  } else if (type == VisitType::kProbe) {
    if (const auto probe = decode_body<TrialPacket>(body)) take_probe(arrived, *errand, *probe);
  }
}

void Survey::take_directory(LocalTime now, Errand& errand, const ServerPage& page) {
  if (page.first != errand.servers_read) return;
  errand.servers_read += page.servers.size();
  errand.has_directory = errand.servers_read >= page.total;
  for (const Router::Server& server : page.servers) {
    if (server.address.port != 0) add_errand(now, server.address, server);
    for (const Address& address : server.other_addresses) add_errand(now, address, server);
  }
}

void Survey::take_probe(LocalTime arrived, Errand& errand, const TrialPacket& probe) {
  if (probe.number >= errand.sent_at.size()) return;
  const LocalTime sent = std::exchange(errand.sent_at[probe.number], kNever);
  if (sent == kNever) return;
  Visit& visit = errand.visit;
  ++visit.probes.at(kind_of_probe(probe.number)).answered;
  const Duration round_trip = arrived - sent;
  if (visit.round_trip && round_trip >= *visit.round_trip) return;
  visit.round_trip = round_trip;
  if (probe.date) {
    visit.date_offset =
        probe.date->time_since_epoch() - (sent + (round_trip / 2)).time_since_epoch();
  }
}

void Survey::report(Event event) {
  if (event.name == "peer_refused" || event.name == "refused_by_peer") {
    refusals_.insert(std::move(event.message));
  }
}

bool Survey::done() const { return std::ranges::all_of(errands_, &Errand::done); }

bool Survey::answers(const Address& address) const {
  return std::ranges::any_of(errands_, [&](const Errand& errand) {
    return errand.peer && errand.visit.address == address;
  });
}

std::vector<Visit> Survey::visits() const {
  std::vector<Visit> visits;
  for (const Errand& errand : errands_) {
    if (!errand.peer || errand.steps > 0) visits.push_back(errand.visit);
  }
  return visits;
}

}  // namespace lockstep
