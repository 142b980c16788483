#include "core/clock/neighbours.h"

#include <algorithm>
#include <ranges>

#include "core/base/codec.h"

namespace lockstep {
namespace {

using Finding = PeerClock::Finding;

constexpr Duration kQuickProbeEvery = 40ms;
/// Probes that fall due this close together share a wake-up.
constexpr Duration kTick = 100ms;
constexpr int kMostQuickProbes = 24;
constexpr Duration kCheckEvery = 500ms;
constexpr Duration kSilence = 4s;
constexpr size_t kMostNeighbours = 4096;
constexpr size_t kMostGuestsOfEdge = 32;
constexpr size_t kPeersToShowJump = 3;
constexpr Duration kSmallCorrection = 6ms;
/// A path this short, in seconds, cannot be uneven enough to endanger the skew promise.
constexpr double kShortPath = 5e-3;

std::uint32_t short_name(TimelineId timeline) { return static_cast<std::uint32_t>(timeline); }

auto paths_to(auto& neighbours, NodeId peer) {
  const auto first = neighbours.lower_bound({peer});
  return std::ranges::subrange(
      first, std::find_if(first, neighbours.end(),
                          [peer](const auto& entry) { return entry.first.peer != peer; }));
}

}  // namespace

Neighbours::Neighbours(const OwnClock& own, FeedLinks& links, std::uint64_t seed)
    : own_(own), links_(links), random_(seed) {}

void Neighbours::choose(LocalTime now, std::vector<NodeId> peers) {
  chosen_peers_ = std::move(peers);
  const bool crowded = neighbours_.size() > kMostNeighbours * 3 / 4;
  std::erase_if(neighbours_, [&](const Entry& entry) {
    const bool worth_keeping = entry.second.clock.memory() && !crowded;
    return now - entry.second.last_used > (worth_keeping ? kRememberFor : 2 * kSilence);
  });
  for (auto& [path, neighbour] : neighbours_) {
    // While a line is queued, only the paths that knew it clear can tell when that ends.
    const OwnLine& line = lines_.at(path.line);
    neighbour.chosen = neighbour.chosen && neighbour.seen_clear && line.measured > line.clear &&
                       now - neighbour.last_exchange < kSilence;
  }
  for (const NodeId peer : chosen_peers_) choose_paths(now, peer);
}

// Each line of either host is measured once, so that floors are ready when another line fails or
// fills. A line that is paid for by the byte is measured only while the link depends on it.
void Neighbours::choose_paths(LocalTime now, NodeId peer) {
  const std::vector<Path> paths = links_.paths(peer);
  for (const Path path : paths) {
    const LineIndex higher = std::max(path.line, path.peer_line);
    const Path straight{peer, higher, higher};
    const bool spare = (path != straight && std::ranges::count(paths, straight) > 0) ||
                       links_.lines().at(path.line).costly ||
                       links_.find(peer)->is_costly(path.peer_line);
    if (spare && path != links_.main_path(peer)) continue;
    Neighbour& neighbour = neighbours_[path];
    neighbour.chosen = true;
    if (now - std::exchange(neighbour.last_used, now) > kSilence) hasten(now, neighbour);
    next_tick_ = std::min(next_tick_, std::max(now, neighbour.next_probe));
  }
}

void Neighbours::peer_up(LocalTime now, NodeId peer) {
  if (std::ranges::count(chosen_peers_, peer) > 0) choose_paths(now, peer);
  for (auto& [path, neighbour] : paths_to(neighbours_, peer)) {
    neighbour.unanswered.reset();
    neighbour.may_have_restarted = true;
    hasten(now, neighbour);
  }
}

void Neighbours::hasten(LocalTime now, Neighbour& neighbour) {
  neighbour.quick_probes = 0;
  neighbour.next_probe = now;
  next_tick_ = std::min(next_tick_, now);
}

Neighbours::Neighbour* Neighbours::admit(LocalTime now, const Peer& peer, Path path) {
  const auto found = neighbours_.find(path);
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
  return &neighbours_[path];
}

Finding Neighbours::handle_probe(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                                 const ClockProbe& probe) {
  Neighbour* neighbour = admit(now, from, path);
  if (neighbour == nullptr) return Finding::kNothing;
  PeerClock& clock = neighbour->clock;
  // Before the era is compared, so that a restarted peer is measured afresh at once.
  const bool was_hungry = clock.hungry();
  if (std::exchange(neighbour->era, probe.era) != probe.era) clock.forget_clock();
  neighbour->may_have_restarted = false;
  neighbour->role = from.role();
  neighbour->last_used = now;
  neighbour->chose_us = (probe.flags & ClockProbe::kChosen) != 0 ? now : kLongAgo;
  neighbour->asks_for_memory = (probe.flags & ClockProbe::kAsksForMemory) != 0;
  neighbour->unanswered = {probe.sent, arrived};
  neighbour->reading = probe.reading;
  neighbour->reading_at = probe.sent;
  // What a peer has only just measured may hold this line's queue too.
  if (probe.memory &&
      (probe.memory->bias || lines_.at(path.line).start != OwnLine::Start::kQueued)) {
    clock.inherit(probe.memory->seen_from_peer());
  }

  if ((probe.flags & ClockProbe::kAnswerAtOnce) != 0) send(now, path, *neighbour, false);
  // By `now`, since the kernel's stamps are dates, which someone may just have set.
  const bool jumped = clock.is_impossible(probe.sent, now);
  if (jumped) clock.forget_clock();
  const Finding finding = jumped ? Finding::kJump : measure(arrived, path, *neighbour, probe);
  if (!was_hungry && clock.hungry()) hasten(now, *neighbour);
  return weigh_jump(now, from, finding);
}

Finding Neighbours::measure(LocalTime arrived, Path path, Neighbour& neighbour,
                            const ClockProbe& probe) {
  if (!probe.echo) return Finding::kNothing;
  const LocalTime sent = probe.echo->sent;
  const Duration held{probe.echo->held_ns};
  if (sent < own_.era_began || arrived - sent > kSilence || arrived - sent < held - 1ms) {
    return Finding::kNothing;
  }
  PeerClock& clock = neighbour.clock;
  const bool peer_locked =
      mapping_through(neighbour) && probe.reading->standing != ClockStanding::kRough;
  const bool locked = own_.standing != ClockStanding::kRough;
  const Exchange exchange{sent, arrived, probe.sent - held - sent, arrived - probe.sent};
  const auto expected = peer_locked ? expect(path.peer, neighbour, exchange) : std::nullopt;
  const Finding finding = clock.add(exchange, expected);
  if (finding == Finding::kJump) return finding;
  const bool peer_seen_clear = (probe.flags & ClockProbe::kMayBeQueued) == 0;
  if (expected && peer_seen_clear &&
      std::min(own_.standing, probe.reading->standing) == ClockStanding::kSolved) {
    clock.learn_bias(expected->offset - clock.line().offset_at(arrived));
  }

  // A node's first path is measured before it asks for the feed, and is presumed clear. Any other
  // has met a clear line if one of those has only just found it so.
  if (clock.bias()) judge_own_line(path, clock.met_queue(exchange));
  OwnLine& line = lines_.at(path.line);
  const LocalTime before = std::exchange(neighbour.last_exchange, arrived);
  neighbour.seen_clear = neighbour.seen_clear || clock.floors_confirmed() ||
                         arrived - line.measured > kSilence ||
                         (before != kLongAgo && line.clear >= std::max(before, arrived - kTick));
  if (neighbour.seen_clear && (!locked || clock.floors_confirmed())) {
    line.measured = arrived;
    if (!clock.met_queue(exchange)) line.clear = arrived;
  }
  if (neighbour.seen_clear && peer_seen_clear) {
    clock.confirm_floors(expected, line.start == OwnLine::Start::kQueued);
  }
  neighbour.quick_probes = 0;
  return finding;
}

std::optional<Expected> Neighbours::expect(NodeId peer, const Neighbour& neighbour,
                                           const Exchange& exchange) {
  const Duration theirs = neighbour.reading->offset;
  std::optional<Duration> own;
  if (own_.standing != ClockStanding::kRough) own = own_.mapping->offset_at(exchange.arrived);
  if (own_.standing == ClockStanding::kSolved) {
    bracket_ = {};
  } else if (auto bounds = neighbour.clock.bounds_from(exchange)) {
    bounds->least.offset += theirs;
    bounds->most.offset += theirs;
    bracket_.add(exchange.arrived, peer, *bounds);
  }
  // A wrong mapping must not hide the proof that it is wrong.
  if (own && bracket_.rules_out(*own)) own.reset();
  const auto& fix = bracket_.fix();
  // Nor must one that is a little off keep the paths from finding their floors.
  if (fix && (!own || abs(*own - fix->offset) < kSmallCorrection)) {
    return Expected{fix->offset - theirs, own.has_value()};
  }
  return own ? std::optional(Expected{*own - theirs, true}) : std::nullopt;
}

// Someone else's traffic can fill the line before the first path is measured. Paths remembered from
// before a restart show that. One alone may have its queue at the far end, or be a lie.
void Neighbours::judge_own_line(Path known, bool met_queue) {
  OwnLine& line = lines_.at(known.line);
  if (own_.standing != ClockStanding::kRough) {
    if (!met_queue) line.start = OwnLine::Start::kPast;
    return;
  }
  if (line.start != OwnLine::Start::kUnknown || !bracket_.is_wide() || bracket_.only_peer()) return;
  line.start = OwnLine::Start::kQueued;
  line.clear = kLongAgo;
  for (auto& [path, neighbour] : neighbours_) {
    if (path.line != known.line || neighbour.clock.bias()) continue;
    neighbour.seen_clear = false;
    neighbour.clock.doubt_floors();
  }
}

Finding Neighbours::weigh_jump(LocalTime now, const Peer& peer, Finding finding) {
  if (finding == Finding::kAgreement) jumped_.clear();
  if (finding == Finding::kPerhapsJump || finding == Finding::kJump) check_all(now);
  if (finding != Finding::kJump) return finding;
  if (now - std::exchange(last_jump_, now) > kSilence) jumped_.clear();
  jumped_.insert(peer.id);
  const bool others = std::ranges::any_of(neighbours_, [&](const Entry& entry) {
    return entry.second.clock.sure() && !jumped_.contains(entry.first.peer);
  });
  // With one link there is no telling whose clock it was, and the one nearer the source prevails.
  const bool outranked = peer.role() < links_.credentials().certificate.role;
  const bool unanimous = !others && (jumped_.size() > 1 || outranked);
  return jumped_.size() >= kPeersToShowJump || unanimous ? finding : Finding::kNothing;
}

void Neighbours::forget_clocks(LocalTime now) {
  jumped_.clear();
  lines_ = {};
  bracket_ = {};
  for (auto& [path, neighbour] : neighbours_) {
    neighbour.clock.forget_clock();
    neighbour.unanswered.reset();
    hasten(now, neighbour);
  }
}

void Neighbours::check_all(LocalTime now) {
  if (now - last_check_ < kCheckEvery) return;
  last_check_ = now;
  for (auto& [path, neighbour] : neighbours_) {
    if (neighbour.chosen) send(now, path, neighbour, true);
  }
}

void Neighbours::advance(LocalTime now) {
  if (now < next_tick_) return;
  next_tick_ = kNever;
  guests_ = 0;
  for (auto& [path, neighbour] : neighbours_) {
    if (!neighbour.chosen && now - neighbour.chose_us >= kSilence) continue;
    if (!neighbour.chosen && neighbour.role == Role::kEdge) ++guests_;
    probe_if_due(now, path, neighbour);
  }
}

void Neighbours::probe_if_due(LocalTime now, Path path, Neighbour& neighbour) {
  // The end that chose a new link sets its pace, and the other end learns from answering.
  const bool quick = (neighbour.clock.hungry() || neighbour.may_have_restarted) &&
                     neighbour.quick_probes < kMostQuickProbes &&
                     (neighbour.chosen || neighbour.clock.memory());
  // Varied, so that probes do not keep step with the frames' bursts.
  const auto about = [&](Duration span) {
    return now + from_seconds(to_seconds(span) * random_.between(0.8, 1.2));
  };
  if (neighbour.next_probe <= now + (quick ? kQuickProbeEvery : kTick) / 2) {
    send(now, path, neighbour, quick);
    neighbour.quick_probes += quick ? 1 : 0;
    neighbour.next_probe = about(quick ? kQuickProbeEvery : neighbour.clock.probe_every());
  }
  next_tick_ =
      std::min(next_tick_, std::max(neighbour.next_probe, about(quick ? kQuickProbeEvery : kTick)));
}

void Neighbours::send(LocalTime now, Path path, Neighbour& neighbour, bool answer_at_once) {
  ClockProbe probe{.era = own_.era, .sent = now};
  if (neighbour.chosen) probe.flags |= ClockProbe::kChosen;
  if (!neighbour.seen_clear) probe.flags |= ClockProbe::kMayBeQueued;
  if (answer_at_once) probe.flags |= ClockProbe::kAnswerAtOnce;
  if (!neighbour.clock.memory()) probe.flags |= ClockProbe::kAsksForMemory;
  if (neighbour.asks_for_memory) probe.memory = neighbour.clock.memory();
  if (const auto heard = std::exchange(neighbour.unanswered, std::nullopt);
      heard && heard->arrived <= now && now - heard->arrived < kSilence) {
    probe.echo = {heard->sent, static_cast<std::uint32_t>((now - heard->arrived).count())};
  }
  if (own_.timeline && own_.mapping) {
    const double error_ms = std::min<double>(std::ceil(to_ms(own_.guaranteed_error)), UINT16_MAX);
    probe.reading = {short_name(*own_.timeline), own_.standing, own_.mapping->offset_at(now),
                     static_cast<float>(own_.mapping->rate), static_cast<std::uint16_t>(error_ms)};
  }
  const Bytes message = encode(ClockMessage::kProbe, probe);
  if (links_.send(now, path, message)) bytes_sent_ += wire_bytes(message);
}

std::optional<Line> Neighbours::mapping_through(const Neighbour& neighbour) const {
  const auto& reading = neighbour.reading;
  if (!reading || !own_.timeline || reading->timeline != short_name(*own_.timeline) ||
      !neighbour.clock.measured()) {
    return std::nullopt;
  }
  const Line mapping =
      neighbour.clock.line().then({neighbour.reading_at, reading->offset, reading->rate});
  return mapping.plausible() ? std::optional(mapping) : std::nullopt;
}

std::vector<const Neighbours::Entry*> Neighbours::best_paths(LocalTime now,
                                                             Duration heard_within) const {
  const auto rank = [now](const Entry& entry) {
    const LinkReport link = entry.second.clock.report(now);
    return std::pair(!link.fresh, link.deviation());
  };
  std::vector<const Entry*> best;
  for (const Entry& entry : neighbours_) {
    if (!entry.second.clock.measured() || now - entry.second.last_exchange > heard_within) continue;
    if (best.empty() || best.back()->first.peer != entry.first.peer) {
      best.push_back(&entry);
    } else if (rank(entry) < rank(*best.back())) {
      best.back() = &entry;
    }
  }
  return best;
}

std::vector<Vote> Neighbours::votes(LocalTime now, std::optional<NodeId> parent) const {
  std::vector<Vote> votes;
  for (const Entry* entry : best_paths(now, kSilence)) {
    const Neighbour& neighbour = entry->second;
    auto mapping = mapping_through(neighbour);
    if (!mapping) continue;
    const LinkReport link = neighbour.clock.report(now);
    const auto bias = neighbour.clock.bias();
    mapping->offset += bias.value_or(0ns);
    votes.push_back({.mapping = mapping->moved_to(now),
                     .standing = neighbour.reading->standing,
                     .noise = from_seconds(link.offset_noise),
                     .guaranteed_error = from_ms(neighbour.reading->guaranteed_error_ms) +
                                         abs(bias.value_or(0ns)) + from_seconds(link.bound),
                     .leeway = neighbour.clock.leeway(),
                     .sure = neighbour.clock.sure() && (bias || link.round_trip <= kShortPath),
                     .from_server = neighbour.role != Role::kEdge,
                     .from_parent = entry->first.peer == parent});
  }
  return votes;
}

// Each path is uneven in its own way. Their mean is nearer the truth than the best one, and does
// not leap when another becomes the best.
LinkReport Neighbours::over_all_paths(LocalTime now, const Entry& best) const {
  LinkReport report = best.second.clock.report(now);
  double pull = 0;
  double weights = 0;
  for (const auto& [path, neighbour] : paths_to(neighbours_, best.first.peer)) {
    if (!neighbour.clock.measured() || neighbour.era != best.second.era) continue;
    const LinkReport link = neighbour.clock.report(now);
    const double weight = 1 / squared(link.deviation());
    pull += weight * to_seconds(link.offset - report.offset);
    weights += weight;
  }
  report.offset += from_seconds(pull / weights);
  report.bound = std::min(report.bound + static_cast<float>(std::abs(pull / weights)), 10.0F);
  return report;
}

std::vector<LinkReport> Neighbours::reports(LocalTime now) const {
  std::vector<LinkReport> reports;
  for (const Entry* entry : best_paths(now, kFadeFor)) {
    const auto& [path, neighbour] = *entry;
    if (std::ranges::count(chosen_peers_, path.peer) == 0) continue;
    LinkReport& report = reports.emplace_back(over_all_paths(now, *entry));
    report.peer = path.peer;
    report.peer_era = neighbour.era;
    if (reports.size() == ClockReport::kMostLinks) break;
  }
  return reports;
}

Neighbours::Census Neighbours::live_links(LocalTime now) const {
  Census census;
  for (const Entry* entry : best_paths(now, kSilence)) {
    ++(entry->second.role == Role::kEdge ? census.edges : census.servers);
  }
  return census;
}

}  // namespace lockstep
