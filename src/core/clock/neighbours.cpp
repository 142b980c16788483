#include "core/clock/neighbours.h"

#include <algorithm>
#include <ranges>

#include "core/base/codec.h"

namespace lockstep {
namespace {

using Finding = Neighbours::Finding;
using Verdict = PeerClock::Verdict;

constexpr Duration kQuickProbeEvery = 40ms;
/// Probes that fall due this close together share a wake-up.
constexpr Duration kTick = 100ms;
constexpr int kMostQuickProbes = 24;
constexpr Duration kCheckEvery = 500ms;
constexpr size_t kMostNeighbours = 4096;
constexpr size_t kMostGuestsOfEdge = 32;
constexpr size_t kPeersToShowJump = 3;
/// A new route can move a path's delay by as much.
constexpr Duration kLargestUnseenJump = 25ms;
constexpr Duration kAnswersCountFor = 10s;

auto paths_to(auto& neighbours, NodeId peer) {
  const auto first = neighbours.lower_bound({peer});
  return std::ranges::subrange(
      first, std::find_if(first, neighbours.end(),
                          [peer](const auto& entry) { return entry.first.peer != peer; }));
}

}  // namespace

Neighbours::Neighbours(const OwnClock& own, FeedLinks& links, const KnowsRight& knows_right,
                       std::uint64_t seed)
    : own_(own), links_(links), knows_right_(knows_right), random_(seed) {}

void Neighbours::go_on_from(LocalTime now, const Neighbours& other, Duration ahead) {
  chosen_peers_ = other.chosen_peers_;
  neighbours_ = other.neighbours_;
  for (auto& [path, neighbour] : neighbours_) {
    if (!other.own_.keeps_timeline_of(neighbour.reading)) continue;
    neighbour.reading.value().timeline = short_name(own_.timeline.value());
    neighbour.reading.value().offset += ahead;
  }
  lines_ = other.lines_;
  bracket_ = other.bracket_;
  bracket_.shift(ahead);
  widest_ = other.widest_;
  widest_.shift(ahead);
  objectors_ = other.objectors_;
  questioned_at_ = other.questioned_at_;
  answers_ = other.answers_;
  next_tick_ = now;
}

void Neighbours::choose(LocalTime now, std::vector<NodeId> peers) {
  chosen_peers_ = std::move(peers);
  const bool crowded = neighbours_.size() > kMostNeighbours * 3 / 4;
  std::erase_if(neighbours_, [&](const Entry& entry) {
    const bool worth_keeping = entry.second.clock.memory() && !crowded;
    return now - entry.second.last_used > (worth_keeping ? kRememberFor : 2 * kUnheardAfter);
  });
  for (auto& [path, neighbour] : neighbours_) {
    // While a line is queued, only the paths that knew it clear can tell when that ends.
    const OwnLine& line = lines_.at(path.line);
    neighbour.chosen = neighbour.chosen && neighbour.seen_clear && line.measured > line.clear &&
                       now - neighbour.last_exchange < kUnheardAfter;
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
    if (now - std::exchange(neighbour.last_used, now) > kUnheardAfter) hasten(now, neighbour);
    next_tick_ = std::min(next_tick_, std::max(now, neighbour.next_probe));
  }
}

void Neighbours::peer_up(LocalTime now, NodeId peer) {
  if (std::ranges::count(chosen_peers_, peer) > 0) choose_paths(now, peer);
  for (auto& [path, neighbour] : paths_to(neighbours_, peer)) {
    neighbour.unanswered.reset();
    neighbour.may_have_restarted = true;
    // A source that has restarted needs these floors, and does not know who has them.
    if (neighbour.role == Role::kSource && neighbour.clock.memory()) neighbour.chose_us = now;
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
  if (known && (found->second.chosen || now - found->second.chose_us < kUnheardAfter)) {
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
  if (std::exchange(neighbour->era, probe.era) != probe.era) {
    clock.forget_clock();
    neighbour->rate = {};
  }
  neighbour->may_have_restarted = false;
  neighbour->role = from.role();
  neighbour->last_used = now;
  if ((probe.flags & ClockProbe::kChosen) != 0) neighbour->chose_us = now;
  neighbour->asks_for_memory = (probe.flags & ClockProbe::kAsksForMemory) != 0;
  neighbour->unanswered = {probe.sent, arrived};
  neighbour->reading = probe.reading;
  neighbour->reading_at = probe.sent;
  if (probe.memory) clock.inherit(probe.memory->seen_from_peer());

  if ((probe.flags & ClockProbe::kAnswerAtOnce) != 0) send(now, path, *neighbour, false);
  // By `now`, since the kernel's stamps are dates, which someone may just have set.
  const bool jumped = clock.is_impossible(probe.sent, now);
  if (jumped) clock.forget_clock();
  const Finding finding = jumped ? hear_verdict(now, from, Verdict::kContradicts)
                                 : measure(now, arrived, from, path, *neighbour, probe);
  if (!was_hungry && clock.hungry()) hasten(now, *neighbour);
  return finding;
}

Finding Neighbours::measure(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                            Neighbour& neighbour, const ClockProbe& probe) {
  if (!probe.echo) return Finding::kNothing;
  const LocalTime sent = probe.echo->sent;
  const Duration held{probe.echo->held_ns};
  if (sent < own_.era_began || arrived - sent > kUnheardAfter || arrived - sent < held - 1ms) {
    return Finding::kNothing;
  }
  PeerClock& clock = neighbour.clock;
  const Exchange exchange{sent, arrived, probe.sent - held - sent, arrived - probe.sent,
                          (path.peer == own_.parent && !own_.needs_idle_line) ||
                              (probe.flags & ClockProbe::kTakesFeed) != 0};
  const ClockProbe::Reading* reading = reading_of(neighbour);
  const bool is_peer_sure = reading != nullptr && reading->error <= to_seconds(kLockWithin);
  std::optional<Duration> expected;
  if (is_peer_sure && own_.is_sure())
    expected = own_.known->mapping.offset_at(arrived) - reading->offset;
  const bool is_rerouted =
      clock.add(exchange, expected, may_guess_route(clock, from, is_peer_sure));

  const LocalTime before = std::exchange(neighbour.last_exchange, arrived);
  watch_own_line(before, path, neighbour, clock.met_queue(exchange));
  // A peer that grows unsure does not thereby clear a path that two sure clocks have refuted.
  if (expected || !own_.is_sure() || !clock.is_tracking())
    clock.vouch(neighbour.seen_clear && (probe.flags & ClockProbe::kMayBeQueued) == 0, expected);
  if (expected && std::min(own_.standing, reading->standing) == ClockStanding::kSolved &&
      may_learn_bias(now, path, neighbour)) {
    clock.learn_bias(*expected);
  }
  if (own_.standing == ClockStanding::kSolved) {
    forget_feed_time();
  } else if (clock.bias() && is_peer_sure) {
    note_bounds(path.peer, clock, exchange, reading->offset);
  }
  neighbour.quick_probes = 0;
  watch_rate(neighbour, exchange, held);
  if (is_own_rate_wrong(now, from, neighbour.rate.straying(now))) return Finding::kOwnRateIsWrong;
  if (is_rerouted) return Finding::kRouteChange;
  if (!expected) return Finding::kNothing;
  const Duration error = own_.known->error + from_seconds(reading->error);
  const Verdict verdict = clock.judge(exchange, *expected, error);
  // Two sources can be paused or moved together, so they do not vouch for each other.
  if (sent < questioned_at_ + kAnswersCountFor && from.role() != Role::kSource &&
      sent >= answers_[from.id].asked_at) {
    answers_[from.id] = {sent, verdict < Verdict::kDoubts &&
                                   clock.allows(exchange, *expected, error + kLargestUnseenJump)};
  }
  // Whichever oscillator has jumped, the floors must not take the blame.
  if (clock.is_tracking() &&
      verdict >= (clock.is_stepping() ? Verdict::kContradicts : Verdict::kJumpOrStep))
    clock.forget_clock();
  return hear_verdict(now, from, verdict);
}

bool Neighbours::may_guess_route(const PeerClock& path, const Peer& peer, bool is_peer_sure) const {
  return !path.bias() || (peer.role() == Role::kSource && !is_peer_sure) ||
         (links_.credentials().certificate.role == Role::kSource && !own_.is_sure());
}

void Neighbours::watch_rate(Neighbour& neighbour, const Exchange& exchange, Duration held) const {
  // A gross rate also bends the round trip of a probe that the peer has held for long.
  if (held >= kQuickProbeEvery / 4 && neighbour.clock.hungry()) return;
  const ClockProbe::Reading* reading = reading_of(neighbour);
  const double rate =
      (own_.known ? own_.known->mapping.rate : 0) - (reading != nullptr ? reading->rate : 0);
  // With so few paths, no others check what one of them shows by chance.
  const bool is_alone = chosen_peers_.size() <= kPeersToShowJump;
  neighbour.rate.add(exchange, rate, is_alone || neighbour.clock.met_queue(exchange));
}

void Neighbours::note_bounds(NodeId peer, const PeerClock& clock, const Exchange& exchange,
                             Duration peers_offset) {
  const auto add = [&](Bracket& bracket, Bounds bounds) {
    bounds.least.offset += peers_offset;
    bounds.most.offset += peers_offset;
    bracket.add(exchange.arrived, peer, bounds);
  };
  add(bracket_, clock.bounds_from(exchange));
  if (own_.is_locked) {
    widest_ = {};
    return;
  }
  // The floors of a route that has since got shorter bound nothing.
  const Bounds widest = clock.widest_bounds_from(exchange);
  if (widest.least.offset <= widest.most.offset + kLockWithin) add(widest_, widest);
}

std::optional<Evidence> Neighbours::evidence(LocalTime now) const {
  size_t remembered = 0;
  size_t tracking = 0;
  size_t suspecting = 0;
  for (const auto& [path, neighbour] : neighbours_) {
    const PeerClock& clock = neighbour.clock;
    if (!clock.bias() || now - neighbour.last_exchange > kUnheardAfter) continue;
    ++remembered;
    if (clock.is_tracking() && !clock.has_guessed_route()) ++tracking;
    if (clock.suspects_route()) ++suspecting;
  }
  const std::optional<Bracket::Fix> possible = widest_.gap();
  if (!possible || 2 * tracking >= remembered) return std::nullopt;
  // Of many paths, a few take a queue for a route by chance.
  return Evidence{.possible = *possible, .suggests_route = 2 * suspecting >= remembered};
}

// A node's first path is measured before it asks for the feed, and is presumed clear. Any other has
// met a clear line if one of those has only just found it so.
void Neighbours::watch_own_line(LocalTime before, Path path, Neighbour& neighbour, bool met_queue) {
  OwnLine& line = lines_.at(path.line);
  const PeerClock& clock = neighbour.clock;
  const LocalTime now = neighbour.last_exchange;
  line.first_measured = std::min(line.first_measured, now);
  if (clock.is_inherited()) line.has_been_clear = line.has_been_clear == true || !met_queue;
  const bool is_clear = now - line.measured > kUnheardAfter ||
                        (before != kLongAgo && line.clear >= std::max(before, now - kTick));
  neighbour.seen_clear =
      clock.bias() || ((neighbour.seen_clear || is_clear) && line.has_been_clear != false);
  if (neighbour.seen_clear && (!own_.is_sure() || clock.is_vouched())) {
    line.measured = now;
    if (!met_queue) line.clear = now;
  }
}

Finding Neighbours::hear_verdict(LocalTime now, const Peer& peer, Verdict verdict) {
  if (verdict == Verdict::kAgrees) objectors_.clear();
  if (verdict < Verdict::kDoubts) return Finding::kNothing;
  check_all(now);
  const std::vector<const Entry*> paths = best_paths(now, kUnheardAfter);
  const auto stepping = std::ranges::count_if(
      paths, [](const Entry* entry) { return entry->second.clock.is_stepping(); });
  // The benefit of the doubt goes to the oscillator, unless it has only just been wrong.
  const bool may_be_route = verdict == Verdict::kDoubts ||
                            (verdict == Verdict::kJumpOrStep && 4 * stepping >= std::ssize(paths));
  if (may_be_route && now >= own_.era_began + kUnheardAfter) return Finding::kNothing;
  std::erase_if(objectors_,
                [now](const auto& entry) { return now - entry.second > kUnheardAfter; });
  objectors_[peer.id] = now;
  return objectors_.size() >= objectors_needed(paths.size(), peer) ? Finding::kOwnClockIsWrong
                                                                   : Finding::kNothing;
}

size_t Neighbours::objectors_needed(size_t paths, const Peer& peer) const {
  // With one link there is no telling whose clock it was, and the one nearer the source prevails.
  const bool outranked = peer.role() < links_.credentials().certificate.role;
  return std::clamp<size_t>((paths / 2) + 1, outranked ? 1 : 2, kPeersToShowJump);
}

bool Neighbours::is_own_rate_wrong(LocalTime now, const Peer& peer, int direction) const {
  if (direction == 0) return false;
  const std::vector<const Entry*> paths = best_paths(now, kUnheardAfter);
  const auto objectors = static_cast<size_t>(std::ranges::count_if(
      paths, [&](const Entry* entry) { return entry->second.rate.straying(now) == direction; }));
  // A few of a relay's many edges may have faulty oscillators of their own.
  return objectors >= std::max(objectors_needed(paths.size(), peer), paths.size() / 3);
}

bool Neighbours::is_rate_in_doubt(LocalTime now) const {
  const std::vector<const Entry*> paths = best_paths(now, kUnheardAfter);
  const auto moved = std::ranges::count_if(
      paths, [now](const Entry* entry) { return entry->second.rate.has_just_moved(now); });
  return 3 * moved > std::ssize(paths);
}

void Neighbours::question(LocalTime now) {
  questioned_at_ = now;
  std::erase_if(answers_,
                [now](const auto& one) { return now > one.second.asked_at + kAnswersCountFor; });
  // A node chooses its peers only every few seconds, so its first one may not be chosen yet.
  const bool has_chosen = std::ranges::any_of(std::views::values(neighbours_), &Neighbour::chosen);
  for (auto& [path, neighbour] : neighbours_) {
    if (has_chosen ? neighbour.chosen : now - neighbour.chose_us < kUnheardAfter)
      send(now, path, neighbour, true);
  }
}

bool Neighbours::is_borne_out(LocalTime since) const {
  int lead = 0;
  for (const auto& [peer, answer] : answers_) {
    if (answer.asked_at >= since) lead += answer.agrees ? 1 : -1;
  }
  return lead > 0;
}

void Neighbours::forget_clocks(LocalTime now) {
  answers_.clear();
  lines_ = {};
  objectors_.clear();
  forget_feed_time();
  for (auto& [path, neighbour] : neighbours_) {
    neighbour.clock.forget_clock();
    neighbour.rate = {};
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
    if (!neighbour.chosen && now - neighbour.chose_us >= kUnheardAfter) continue;
    if (!neighbour.chosen && neighbour.role == Role::kEdge) ++guests_;
    probe_if_due(now, path, neighbour);
  }
}

void Neighbours::probe_if_due(LocalTime now, Path path, Neighbour& neighbour) {
  // The end that chose a new link sets its pace, and the other end learns from answering.
  const bool quick = (neighbour.clock.hungry() || neighbour.may_have_restarted) &&
                     neighbour.quick_probes < kMostQuickProbes &&
                     (neighbour.chosen || neighbour.clock.memory());
  const Duration soonest = std::max(kQuickProbeEvery, neighbour.clock.least_spacing());
  // Varied, so that probes do not keep step with the frames' bursts.
  const auto about = [&](Duration span) {
    return now + from_seconds(to_seconds(span) * random_.between(0.8, 1.2));
  };
  if (neighbour.next_probe <= now + (quick ? kQuickProbeEvery : kTick) / 2) {
    // An edge whose right may have ended is only answered.
    if (neighbour.chosen || neighbour.unanswered || neighbour.role != Role::kEdge ||
        knows_right_(now, path.peer))
      send(now, path, neighbour, quick);
    neighbour.quick_probes += quick ? 1 : 0;
    neighbour.next_probe = about(quick ? soonest : neighbour.clock.probe_every());
  }
  next_tick_ =
      std::min(next_tick_, std::max(neighbour.next_probe, about(quick ? kQuickProbeEvery : kTick)));
}

void Neighbours::send(LocalTime now, Path path, Neighbour& neighbour, bool answer_at_once) {
  ClockProbe probe{.era = own_.era, .sent = now, .flags = ClockProbe::kCanBorrow};
  if (neighbour.chosen) probe.flags |= ClockProbe::kChosen;
  if (!neighbour.seen_clear) probe.flags |= ClockProbe::kMayBeQueued;
  if (path.peer == own_.parent && !own_.needs_idle_line) probe.flags |= ClockProbe::kTakesFeed;
  if (answer_at_once) probe.flags |= ClockProbe::kAnswerAtOnce;
  if (neighbour.clock.wants_memory()) probe.flags |= ClockProbe::kAsksForMemory;
  if (neighbour.asks_for_memory) probe.memory = neighbour.clock.memory();
  if (const auto heard = std::exchange(neighbour.unanswered, std::nullopt);
      heard && heard->arrived <= now && now - heard->arrived < kUnheardAfter) {
    probe.echo = {heard->sent, static_cast<std::uint32_t>((now - heard->arrived).count())};
  }
  if (const auto& known = own_.known; own_.timeline && known) {
    const double bound_ms = std::min<double>(std::ceil(to_ms(known->guaranteed_error)), UINT16_MAX);
    probe.reading = {short_name(*own_.timeline),
                     own_.standing,
                     known->mapping.offset_at(now),
                     static_cast<float>(known->mapping.rate),
                     static_cast<float>(to_seconds(known->error)),
                     static_cast<std::uint16_t>(bound_ms)};
  }
  Bytes message = head_;
  Writer(message).raw(encode_message(ClockMessage::kProbe, probe));
  if (links_.send(now, path, message)) bytes_sent_ += wire_bytes(message);
}

const ClockProbe::Reading* Neighbours::reading_of(const Neighbour& neighbour) const {
  return own_.keeps_timeline_of(neighbour.reading) ? &*neighbour.reading : nullptr;
}

bool Neighbours::has_heavy_jitter(NodeId peer) const {
  return std::ranges::any_of(paths_to(neighbours_, peer), [](const Entry& entry) {
    return entry.second.clock.has_heavy_jitter();
  });
}

bool Neighbours::do_most_have_heavy_jitter(LocalTime now) const {
  const std::vector<const Entry*> paths = best_paths(now, kUnheardAfter);
  const auto heavy = std::ranges::count_if(
      paths, [](const Entry* entry) { return entry->second.clock.has_heavy_jitter(); });
  return 2 * heavy > std::ssize(paths);
}

bool Neighbours::is_route_disputed(LocalTime now) const {
  size_t guessed = 0;
  size_t searching = 0;
  for (const auto& [path, neighbour] : neighbours_) {
    const PeerClock& clock = neighbour.clock;
    if (!clock.bias() || now - neighbour.last_exchange > kUnheardAfter) continue;
    // A path that has found the time without a guess shows that the line has no queue.
    if (clock.is_tracking() && !clock.has_guessed_route()) return false;
    ++(clock.has_guessed_route() ? guessed : searching);
  }
  return guessed > 0 && guessed < searching;
}

bool Neighbours::misses(LocalTime now, NodeId peer) const {
  return std::ranges::any_of(paths_to(neighbours_, peer), [now](const Entry& entry) {
    return now - entry.second.chose_us < kFadeFor &&
           now - entry.second.last_exchange > kUnheardAfter / 4;
  });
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

std::vector<Vote> Neighbours::votes(LocalTime now) const {
  std::vector<Vote> votes;
  for (const Entry* entry : best_paths(now, kUnheardAfter)) {
    const Neighbour& neighbour = entry->second;
    const ClockProbe::Reading* reading = reading_of(neighbour);
    if (reading == nullptr) continue;
    const LinkReport link = neighbour.clock.report(now);
    const auto bias = neighbour.clock.bias();
    const Line mapping = Line{now, link.offset + bias.value_or(Duration{}), link.rate}.then(
        {neighbour.reading_at, reading->offset, reading->rate});
    if (!mapping.plausible()) continue;
    // Until a solution has shown how uneven a path is, that too is an error that can be removed.
    double error = 3 * std::hypot(link.offset_noise, bias ? 0 : link.unevenness());
    // Peers that remember their paths get a moment to show that this line has a queue.
    const OwnLine& line = lines_.at(entry->first.line);
    const bool is_clear =
        line.has_been_clear.value_or(now >= line.first_measured + (kUnheardAfter / 4));
    if (!bias && (!is_clear || reading->standing == ClockStanding::kStarting))
      error = std::max<double>(error, link.bound);
    const Measurement measured{.mapping = mapping,
                               .error = from_seconds(std::hypot(error, reading->error)),
                               .unevenness = from_seconds(bias ? 3 * link.unevenness() : 0),
                               .guaranteed_error = from_ms(reading->guaranteed_error_ms) +
                                                   abs(bias.value_or(Duration{})) +
                                                   from_seconds(link.bound),
                               .drift = 3 * link.rate_noise};
    votes.push_back(
        {.measured = measured,
         .from_server = neighbour.role != Role::kEdge,
         .from_parent = entry->first.peer == own_.parent || neighbour.role == Role::kSource,
         .peer_is_sure = reading->error <= to_seconds(kLockWithin)});
  }
  return votes;
}

const Neighbours::Neighbour* Neighbours::first_path(NodeId peer, Era era) const {
  const auto found = neighbours_.find({peer});
  return found != neighbours_.end() && found->second.clock.measured() && found->second.era == era
             ? &found->second
             : nullptr;
}

// While a bias goes into the reports it cannot be learned from their solution, or both would
// wander.
bool Neighbours::may_learn_bias(LocalTime now, Path path, const Neighbour& neighbour) const {
  if (!neighbour.clock.bias() || path == Path{path.peer}) return true;
  const Neighbour* first = first_path(path.peer, neighbour.era);
  return first != nullptr && first->clock.report(now).fresh;
}

// Each path is uneven in its own way, and no clock may move as lines come and go. So only the first
// lines say what the time is. Another path stands in with its unevenness taken out, once a solution
// has shown that.
std::optional<LinkReport> Neighbours::report_link(LocalTime now, const Entry& best) const {
  const auto& [path, neighbour] = best;
  LinkReport report = neighbour.clock.report(now);
  if (path == Path{path.peer}) return report;
  const std::optional<Duration> bias = neighbour.clock.bias();
  if (const Neighbour* first = first_path(path.peer, neighbour.era);
      first != nullptr && now - first->last_exchange <= kFadeFor) {
    if (const LinkReport own = first->clock.report(now); own.fresh || !bias) return own;
  }
  if (!bias) return std::nullopt;
  report.offset += *bias;
  report.bound = std::min(report.bound + static_cast<float>(to_seconds(abs(*bias))), 10.0F);
  return report;
}

std::vector<LinkReport> Neighbours::reports(LocalTime now) const {
  std::vector<const Entry*> links = best_paths(now, kFadeFor);
  std::erase_if(links, [this](const Entry* entry) {
    return std::ranges::count(chosen_peers_, entry->first.peer) == 0;
  });
  const bool reaches_server = std::ranges::any_of(links, [&](const Entry* entry) {
    return entry->second.role != Role::kEdge && report_link(now, *entry);
  });
  std::vector<LinkReport> reports;
  for (const Entry* entry : links) {
    const auto& [path, neighbour] = *entry;
    const std::optional<LinkReport> sound = report_link(now, *entry);
    if (!sound && reaches_server) continue;
    LinkReport& report = reports.emplace_back(sound.value_or(neighbour.clock.report(now)));
    report.peer = path.peer;
    report.peer_era = neighbour.era;
    if (reports.size() == ClockReport::kMostLinks) break;
  }
  return reports;
}

Neighbours::Census Neighbours::live_links(LocalTime now) const {
  Census census;
  for (const Entry* entry : best_paths(now, kUnheardAfter)) {
    ++(entry->second.role == Role::kEdge ? census.edges : census.servers);
  }
  return census;
}

}  // namespace lockstep
