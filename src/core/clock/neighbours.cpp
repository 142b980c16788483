#include "core/clock/neighbours.h"

#include <algorithm>

#include "core/base/codec.h"

namespace lockstep {
namespace {

constexpr Duration kProbeEvery = 500ms;
constexpr Duration kYoungProbeEvery = 250ms;
constexpr Duration kQuickProbeEvery = 40ms;
/// Probes that fall due this close together share a wake-up.
constexpr Duration kTick = 100ms;
constexpr int kMostQuickProbes = 24;
constexpr Duration kLongestExchange = 3s;
constexpr Duration kSilence = 4s;
/// A silent link's line is still reported, so that the mesh loses it gradually.
constexpr Duration kReportSilentFor = 120s;
constexpr Duration kRememberFor = 1h;
constexpr size_t kMostNeighbours = 4096;
constexpr size_t kMostGuestsOfEdge = 24;
constexpr size_t kWitnessesOfJump = 3;
/// A path this short cannot be uneven enough to endanger the skew promise.
constexpr Duration kShortPath = 5ms;

std::uint32_t short_name(TimelineId timeline) { return static_cast<std::uint32_t>(timeline); }

}  // namespace

Neighbours::Neighbours(const OwnClock& own, FeedLinks& links, std::uint64_t seed)
    : own_(own), links_(links), random_(seed) {}

void Neighbours::choose(LocalTime now, const std::vector<NodeId>& peers) {
  for (auto& [id, neighbour] : neighbours_) {
    // Only such a path can show when the queue is gone.
    const bool is_witness =
        neighbour.sighting.clear && queue_.stands() && now - neighbour.last_exchange < kSilence;
    neighbour.chosen =
        neighbour.chosen && (is_witness || std::ranges::find(peers, id) != peers.end());
  }
  for (const NodeId id : peers) {
    Neighbour& neighbour = neighbours_[id];
    neighbour.last_used = now;
    if (!std::exchange(neighbour.chosen, true)) hasten(now, neighbour);
  }
  const bool crowded = neighbours_.size() > kMostNeighbours * 3 / 4;
  std::erase_if(neighbours_, [&](const auto& entry) {
    const bool worth_keeping = entry.second.path.memory() && !crowded;
    return now - entry.second.last_used > (worth_keeping ? kRememberFor : 2 * kSilence);
  });
}

void Neighbours::peer_up(LocalTime now, NodeId peer) {
  if (const auto found = neighbours_.find(peer); found != neighbours_.end()) {
    found->second.unanswered.reset();
    found->second.may_have_restarted = true;
    hasten(now, found->second);
  }
}

void Neighbours::hasten(LocalTime now, Neighbour& neighbour) {
  neighbour.quick_probes = 0;
  neighbour.next_probe = now;
  next_tick_ = std::min(next_tick_, now);
}

Neighbours::Neighbour* Neighbours::admit(LocalTime now, const Peer& peer) {
  const auto found = neighbours_.find(peer.id);
  const bool known = found != neighbours_.end();
  if (known && (found->second.chosen || now - found->second.chose_us < kSilence)) {
    return &found->second;
  }
  if (!known && neighbours_.size() >= kMostNeighbours) return nullptr;
  if (peer.role() == Role::kEdge && links_.credentials().certificate.role == Role::kEdge) {
    if (guests_ >= kMostGuestsOfEdge) return nullptr;
    ++guests_;
  }
  next_tick_ = std::min(next_tick_, now + kTick);
  return &neighbours_[peer.id];
}

ClockPath::Finding Neighbours::handle_probe(LocalTime now, LocalTime arrived, const Peer& from,
                                            const ClockProbe& probe) {
  Neighbour* neighbour = admit(now, from);
  if (neighbour == nullptr) return ClockPath::Finding::kNothing;
  // Before the era is compared, so that a restarted peer is measured afresh at once.
  const bool was_hungry = neighbour->path.hungry();
  if (std::exchange(neighbour->era, probe.era) != probe.era) neighbour->path.forget_clock();
  neighbour->may_have_restarted = false;
  neighbour->role = from.role();
  neighbour->last_used = now;
  neighbour->chose_us = (probe.flags & ClockProbe::kChosen) != 0 ? now : kLongAgo;
  neighbour->asks_for_memory = (probe.flags & ClockProbe::kAsksForMemory) != 0;
  neighbour->unanswered = {probe.sent, arrived};
  neighbour->reading = probe.reading;
  neighbour->reading_at = probe.sent;
  if (probe.memory) neighbour->path.inherit(probe.memory->seen_from_peer());

  if ((probe.flags & ClockProbe::kAnswerAtOnce) != 0) send(now, from.id, *neighbour, false);
  // By `now`, since the kernel's stamps are dates, which someone may just have set.
  const bool jumped = neighbour->path.is_impossible(probe.sent, now);
  if (jumped) neighbour->path.forget_clock();
  const ClockPath::Finding finding =
      jumped ? ClockPath::Finding::kJump : measure(arrived, *neighbour, probe);
  if (!was_hungry && neighbour->path.hungry()) hasten(now, *neighbour);
  return weigh_jump(now, from.id, finding);
}

ClockPath::Finding Neighbours::measure(LocalTime arrived, Neighbour& neighbour,
                                       const ClockProbe& probe) {
  if (!probe.echo) return ClockPath::Finding::kNothing;
  const LocalTime sent = probe.echo->sent;
  const Duration held{probe.echo->held_ns};
  if (sent < own_.era_began || arrived - sent > kLongestExchange || arrived - sent < held - 1ms) {
    return ClockPath::Finding::kNothing;
  }
  neighbour.quick_probes = 0;
  const ClockPath::Finding finding =
      neighbour.path.add({arrived, probe.sent - held - sent, arrived - probe.sent}, sent,
                         agreed_offset(arrived, neighbour));
  queue_.add(arrived, arrived - sent - held, neighbour.path, neighbour.sighting);
  neighbour.last_exchange = arrived;
  neighbour.path.set_doubted(!neighbour.sighting.clear ||
                             (probe.flags & ClockProbe::kMayBeQueued) != 0);

  const auto mapping = mapping_through(neighbour);
  if (mapping && own_.mapping && own_.standing == ClockStanding::kSolved &&
      neighbour.reading->standing == ClockStanding::kSolved) {
    neighbour.path.learn_bias(own_.mapping->offset_at(arrived) - mapping->offset_at(arrived));
  }
  return finding;
}

ClockPath::Finding Neighbours::weigh_jump(LocalTime now, NodeId peer, ClockPath::Finding finding) {
  if (finding == ClockPath::Finding::kAgreement) jumped_.clear();
  if (finding == ClockPath::Finding::kPerhapsJump || finding == ClockPath::Finding::kJump)
    check_all(now);
  if (finding != ClockPath::Finding::kJump) return finding;
  jumped_.insert(peer);
  const auto usable = std::ranges::count_if(neighbours_, [&](const auto& entry) {
    return entry.second.path.usable() && !jumped_.contains(entry.first);
  });
  // With one link there is no telling whose clock it was, and the one nearer the source prevails.
  const bool outranked = neighbours_.at(peer).role < links_.credentials().certificate.role;
  const bool unanimous = usable == 0 && (jumped_.size() > 1 || outranked);
  return jumped_.size() >= kWitnessesOfJump || unanimous ? finding : ClockPath::Finding::kNothing;
}

void Neighbours::forget_clocks(LocalTime now) {
  jumped_.clear();
  for (auto& [id, neighbour] : neighbours_) {
    neighbour.path.forget_clock();
    neighbour.unanswered.reset();
    hasten(now, neighbour);
  }
}

void Neighbours::check_all(LocalTime now) {
  if (now - last_check_ < 1s) return;
  last_check_ = now;
  for (auto& [id, neighbour] : neighbours_) {
    if (neighbour.chosen) send(now, id, neighbour, true);
  }
}

void Neighbours::advance(LocalTime now) {
  if (now < next_tick_) return;
  next_tick_ = kNever;
  guests_ = 0;
  for (auto& [id, neighbour] : neighbours_) {
    if (!neighbour.chosen && now - neighbour.chose_us >= kSilence) continue;
    if (!neighbour.chosen && neighbour.role == Role::kEdge) ++guests_;
    probe_if_due(now, id, neighbour);
  }
}

void Neighbours::probe_if_due(LocalTime now, NodeId id, Neighbour& neighbour) {
  // The end that chose a new link sets its pace, and the other end learns from answering.
  const bool quick = (neighbour.path.hungry() || neighbour.may_have_restarted) &&
                     neighbour.quick_probes < kMostQuickProbes &&
                     (neighbour.chosen || neighbour.path.memory());
  if (neighbour.next_probe <= now + (quick ? kQuickProbeEvery : kTick) / 2) {
    send(now, id, neighbour, quick);
    const bool young = neighbour.path.measured() && !neighbour.path.steady();
    const Duration usual = young ? kYoungProbeEvery : kProbeEvery;
    neighbour.quick_probes += quick ? 1 : 0;
    // Varied, so that probes do not keep step with the frames' bursts.
    neighbour.next_probe = now + from_seconds(to_seconds(quick ? kQuickProbeEvery : usual) *
                                              random_.between(0.8, 1.2));
  }
  next_tick_ = std::min(
      next_tick_, std::max(neighbour.next_probe, now + (quick ? kQuickProbeEvery * 3 / 4 : kTick)));
}

void Neighbours::send(LocalTime now, NodeId id, Neighbour& neighbour, bool answer_at_once) {
  ClockProbe probe{.era = own_.era, .sent = now};
  if (neighbour.chosen) probe.flags |= ClockProbe::kChosen;
  if (!neighbour.sighting.clear && queue_.stands()) probe.flags |= ClockProbe::kMayBeQueued;
  if (answer_at_once) probe.flags |= ClockProbe::kAnswerAtOnce;
  if (!neighbour.path.memory() && neighbour.path.hungry())
    probe.flags |= ClockProbe::kAsksForMemory;
  if (neighbour.asks_for_memory) probe.memory = neighbour.path.memory();
  if (const auto heard = std::exchange(neighbour.unanswered, std::nullopt);
      heard && heard->arrived <= now && now - heard->arrived < kLongestExchange) {
    probe.echo = {heard->sent, static_cast<std::uint32_t>((now - heard->arrived).count())};
  }
  if (own_.timeline && own_.mapping) {
    const double error_ms = std::min<double>(std::ceil(to_ms(own_.guaranteed_error)), UINT16_MAX);
    probe.reading = {short_name(*own_.timeline), own_.standing, own_.mapping->offset_at(now),
                     static_cast<float>(own_.mapping->rate), static_cast<std::uint16_t>(error_ms)};
  }
  const Bytes message = encode(ClockMessage::kProbe, probe);
  if (links_.send(now, id, message)) bytes_sent_ += wire_bytes(message);
}

bool Neighbours::shares_timeline(const Neighbour& neighbour) const {
  return neighbour.reading && own_.timeline &&
         neighbour.reading->timeline == short_name(*own_.timeline);
}

std::optional<Duration> Neighbours::agreed_offset(LocalTime at, const Neighbour& neighbour) const {
  if (!shares_timeline(neighbour) || !own_.mapping || own_.standing == ClockStanding::kRough ||
      neighbour.reading->standing == ClockStanding::kRough) {
    return std::nullopt;
  }
  return own_.mapping->offset_at(at) - neighbour.reading->offset;
}

std::optional<Line> Neighbours::mapping_through(const Neighbour& neighbour) const {
  if (!shares_timeline(neighbour) || !neighbour.path.measured()) return std::nullopt;
  const auto& reading = neighbour.reading;
  const Line mapping =
      neighbour.path.line().then({neighbour.reading_at, reading->offset, reading->rate});
  return mapping.plausible() ? std::optional(mapping) : std::nullopt;
}

std::vector<Vote> Neighbours::votes(LocalTime now) const {
  std::vector<Vote> votes;
  for (const auto& [id, neighbour] : neighbours_) {
    auto mapping = mapping_through(neighbour);
    if (!mapping || now - mapping->at >= kSilence) continue;
    const ClockPath& path = neighbour.path;
    const Duration bias = path.bias().value_or(0ns);
    mapping->offset += bias;
    const Duration most_error = from_ms(neighbour.reading->guaranteed_error_ms) + abs(bias) +
                                from_seconds(path.report(now).bound);
    votes.push_back({mapping->moved_to(now), neighbour.reading->standing, path.round_trip(),
                     most_error, path.usable() && (path.bias() || path.round_trip() <= kShortPath),
                     neighbour.role != Role::kEdge});
  }
  return votes;
}

std::vector<LinkReport> Neighbours::reports(LocalTime now) const {
  const NodeId self = links_.credentials().certificate.id();
  std::vector<LinkReport> reports;
  for (const auto& [id, neighbour] : neighbours_) {
    const bool peer_reports = now - neighbour.chose_us < kSilence && id < self;
    // A node with no lock to keep must make do with routes that have changed.
    const bool misleads = neighbour.path.swollen() && own_.standing != ClockStanding::kRough;
    if (!neighbour.chosen || peer_reports || !neighbour.path.usable() || misleads ||
        now - neighbour.last_exchange > kReportSilentFor ||
        reports.size() == ClockReport::kMostLinks) {
      continue;
    }
    LinkReport& report = reports.emplace_back(neighbour.path.report(now));
    report.peer = id;
    report.peer_era = neighbour.era;
    report.live = now - neighbour.last_exchange < kSilence;
  }
  return reports;
}

Neighbours::Census Neighbours::live_links(LocalTime now) const {
  Census census;
  for (const auto& [id, neighbour] : neighbours_) {
    if (now - neighbour.last_exchange < kSilence) {
      ++(neighbour.role == Role::kEdge ? census.edges : census.servers);
    }
  }
  return census;
}

}  // namespace lockstep
