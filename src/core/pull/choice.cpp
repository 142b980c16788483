#include "core/pull/choice.h"

#include <fmt/core.h>

#include "core/base/ensure.h"
#include "core/pull/costs.h"

namespace lockstep {
namespace {

constexpr unsigned kProbesForDoubt = 2;
constexpr unsigned kProbesForDeath = 4;
constexpr Duration kCutOff = 600ms;
constexpr double kLossWorthLeaving = 0.2;
constexpr double kLossOnFullLine = 0.15;
constexpr double kWorseThanABurst = 0.37;
constexpr double kLossByChance = 0.05;
constexpr Duration kTimeToAnswer = 150ms;
constexpr Duration kTallyTime = 700ms;
constexpr std::uint64_t kLeastToTally = 20;
constexpr Duration kRest = 3s;
/// When everything starts at once, the source has the feed a moment before its relays.
constexpr Duration kWaitForRelays = 1200ms;
/// A relay that runs has answered a handshake by then, from anywhere.
constexpr Duration kWaitForLinks = 500ms;
constexpr Duration kWorthMoving = 35ms;
constexpr Duration kWorthLosingFrames = 2s;
constexpr Duration kWorthChangingBackup = 80ms;
/// A gain that calls for a move within a second, and not some time in the next ten.
constexpr Duration kPressingGain = 350ms;
/// A server whose spares are ahead of the leader's frames looks fresh, but sends everything twice.
constexpr Duration kLivesOnSpares = 1500ms;
/// More than any backup that answers can cost.
constexpr Duration kUnheard = 2min;
constexpr size_t kBackups = 2;
/// A further copy helps only on a relay that has this much room. Otherwise overload would make
/// load.
constexpr int kRoomyPercent = 50;

/// Null if `cost_of` gives no cost for any.
Supplier* cheapest(Suppliers& suppliers, auto cost_of) {
  Supplier* best = nullptr;
  Duration best_cost = kForever;
  for (auto& [path, supplier] : suppliers) {
    if (const std::optional<Duration> cost = cost_of(supplier); cost && *cost < best_cost) {
      best = &supplier;
      best_cost = *cost;
    }
  }
  return best;
}

Duration cost_of_spares(const Frontier& frontier) {
  return frontier.spared > frontier.capture ? kLivesOnSpares : 0ms;
}

bool lacks_seat(const Supplier& supplier) {
  return supplier.offer.room.spare == 0 || supplier.offer.gives_way;
}

/// In a move both suppliers send for a while. That overfills a narrow line, and at a low latency
/// there is no time to repair it. One that is nearly full has no room to.
bool is_risky(const Situation& situation, const Supplier& from, const Supplier& to) {
  const double room =
      situation.line_bps[from.path.line].value_or(HUGE_VAL) / comfortable_bps(situation.beacon);
  const bool lacks_time =
      std::max(shortfall_of(situation, from, to), shortfall_of(situation, to, from)) > 0ms;
  return room < (lacks_time ? 4 : 1.2) && !from.offer.room.serves_twin;
}

std::string_view reason_for_move(const Policy& policy, const Supplier& from, const Supplier& to) {
  if (policy.pinned_to == to.id()) return "the operator's pin";
  if (policy.bans(from.id())) return "the operator's ban";
  if (from.offer.draining) return "it asked this node to leave";
  if (from.defers) return "a nearer relay takes the first copy";
  if (from.is_needless) return "the source has listed other relays";
  if (from.offer.room.spare == 0) return "it has no room";
  return from.loss() > kLossWorthLeaving ? "the path loses too much" : "a better one is on offer";
}

/// A source loses the lead because nodes lack its frames, so there is no need to find that out
/// again.
bool has_lost_the_lead(const Feed& feed, const Supplier& supplier) {
  const auto is_by_it = [&](const SignedEpoch& signed_epoch) {
    return signed_epoch.epoch_start.body.source.id() == supplier.id();
  };
  return is_by_it(feed.oldest_epoch()) && !is_by_it(feed.signed_epoch());
}

/// A standby that draws from this node has no frame to add while the leader works. But it has its
/// own input, and would be asked a round trip too late if that waited for its first spare.
Supplier* standby_below(LocalTime now, Suppliers& suppliers, NodeId self) {
  return cheapest(suppliers, [&](const Supplier& one) -> std::optional<Duration> {
    if (one.role != Role::kSource || !one.runs_through(self) || !one.offer.ready ||
        one.offer.draining || one.meter.has_missed(now, kProbesForDeath) ||
        one.meter.drops_large() || one.distrust.holds(now))
      return std::nullopt;
    return one.meter.distance();
  });
}

/// The named relay has no seat until the others leave the source, so it may look starved meanwhile.
bool defers(LocalTime now, const TreeContext& context, const Suppliers& suppliers,
            const Supplier& source) {
  const std::optional<NodeId>& holder = source.offer.first_copy;
  if (!holder || source.role != Role::kSource) return false;
  return std::ranges::any_of(suppliers, [&](const auto& entry) {
    const Supplier& relay = entry.second;
    return relay.role == Role::kRelay &&
           (context.is_server() ? relay.id() == *holder : relay.runs_through(*holder)) &&
           relay.fitness(now, context) >= Fitness::kResting &&
           !relay.meter.has_missed(now, kProbesForDoubt + 1) && !lacks_seat(relay) &&
           !relay.offer.room.is_short_of_time;
  });
}

/// The source has asked for the move, or nothing flows that it could disturb.
bool is_free_to_leave(const TreeContext& context, const Supplier& current) {
  return current.defers || (current.is_needless && context.duty == Duty::kIdle);
}

/// Whether `other` may take the place of a main supplier that has no fault.
bool may_replace(LocalTime now, const TreeContext& context, const Suppliers& suppliers,
                 const Supplier& current, const Supplier& other) {
  const Fitness least_fitness = lacks_seat(current) ? Fitness::kResting : Fitness::kFit;
  if (&other == &current || other.fitness(now, context) < least_fitness) return false;
  // Any other relay may be waiting at the source too, and two could choose each other.
  if (current.defers && context.is_server()) return other.id() == current.offer.first_copy;
  return is_free_to_leave(context, current) ||
         (other.meter.answers() >= 3 && cost_of_starving(context, suppliers, other) <=
                                            cost_of_starving(context, suppliers, current));
}

}  // namespace

void Choice::clear() {
  ladder_ = {};
  context_.parent.reset();
  for (auto& [path, supplier] : suppliers_) supplier.use = Use::kCandidate;
}

void Choice::follow_shortlist(LocalTime now) {
  bool has_listed = false;
  bool has_other_seat = false;
  bool is_any_short_of_time = false;
  for (const auto& [path, supplier] : suppliers_) {
    if (!directory_.shortlists(supplier.id())) continue;
    const bool is_new =
        supplier.meter.answers() == 0 && !supplier.meter.has_missed(now, kProbesForDeath);
    // One that has failed for lack of time would not be helped by more copies.
    const bool is_fit = supplier.fitness(now, context_) >=
                        (supplier.offer.room.is_short_of_time ? Fitness::kResting : Fitness::kFit);
    is_any_short_of_time |= is_fit && supplier.offer.room.is_short_of_time;
    has_listed |= is_fit || is_new;
    has_other_seat |= &supplier != main() && (is_new || (is_fit && !lacks_seat(supplier)));
  }
  for (auto& [path, supplier] : suppliers_) {
    const bool is_optional = supplier.offer.room.takers > 0 &&
                             !directory_.shortlists(supplier.id()) &&
                             supplier.id() != context_.policy.pinned_to;
    supplier.is_needless = is_optional && has_listed &&
                           (has_other_seat || is_any_short_of_time ||
                            supplier.offer.room.load_percent >= kRoomyPercent);
  }
}

void Choice::review(const Situation& situation, bool is_quiet) {
  follow_shortlist(situation.now);
  for (auto& [path, supplier] : suppliers_)
    supplier.defers = defers(situation.now, context_, suppliers_, supplier);
  if (main() == nullptr) {
    choose_first(situation);
  } else if (const std::string_view fault = find_fault(situation, is_quiet); fault.empty()) {
    consider_better(situation);
  } else if (Supplier* next = best_replacement(situation)) {
    main()->rest.start(situation.now, kRest);
    main()->meter.doubt_large(situation.now);
    const bool was_drawing = context_.duty != Duty::kIdle;
    if (was_drawing) ++failovers_;
    change_main(situation.now, *next, fault, was_drawing ? Severity::kWarning : Severity::kInfo);
  }
  if (main() == nullptr) return;
  // The next routine test of the size may be five seconds away, and until then a path that drops
  // large packets can pass for a narrow one.
  if (main()->meter.brings_only_small(situation.now)) main()->meter.doubt_large(situation.now);
  choose_rest_of_ladder(situation);
}

std::string_view Choice::find_fault(const Situation& situation, bool is_quiet) {
  const LocalTime now = situation.now;
  const Supplier& current = *main();
  const Supplier* next =
      is_quiet || current.runs_through(context_.self) ? best_replacement(situation) : nullptr;
  if (std::ranges::all_of(
          suppliers_, [&](const auto& entry) { return now > entry.second.heard_at() + kCutOff; })) {
    cut_off_at_ = now;
  }
  // When this node's own line returns, the main supplier gets time to answer like the rest.
  const bool is_left_behind = is_quiet && next != nullptr && is_further_on(*next) &&
                              now > cut_off_at_ + current.meter.round_trip() + kTimeToAnswer;
  const bool is_starved = cost_of_starving(context_, suppliers_, current) > 0ms;
  ladder_.main_state = judge_flow(situation, is_quiet, is_left_behind);
  const bool is_silent =
      current.answered_at == kLongAgo || current.meter.has_missed(now, kProbesForDeath);
  if (is_left_behind && is_silent && next->has_answered_since(current.heard_at()))
    return "it fell silent";
  if (current.distrust.left(now) > (next != nullptr ? next->distrust.left(now) : 0ms)) {
    return "its frames do not verify";
  }
  // While nobody has the feed, any move would only close another loop.
  if (current.runs_through(context_.self) && next != nullptr &&
      cost_of_starving(context_, suppliers_, *next) == 0ms) {
    return "its path runs through this node";
  }
  if (current.meter.drops_large()) return "the path drops large packets";
  if (loses_alone(now)) return "the path loses too much";
  if (has_lost_the_lead(context_.feed, current) && !current.rest.holds(now))
    return "it has lost the lead";
  const bool would_bring_nothing = context_.duty == Duty::kIdle && is_left_behind && is_starved;
  if (!brings_too_little(now) && !would_bring_nothing) return {};
  if (is_starved) return "it has lost the feed";
  return is_silent ? "it does not hear this node" : "it brings too little of the feed";
}

// Heavy loss looks like a full line, which no move would cure. But that would lose the backup's
// probes as well.
bool Choice::loses_alone(LocalTime now) const {
  if (ladder_.backups.empty() || now < main_since_ + kTallyTime) return false;
  const Supplier& backup = *ladder_.backups.front();
  if (main()->arrivals.recent_loss() <= kWorseThanABurst || backup.meter.has_missed(now, 1))
    return false;
  // The meter takes a long run of lost probes for an outage, so it reads the worst loss as slight.
  // It is no outage if the feed's packets go on arriving.
  const bool is_beyond_meter = main()->fitness(now, context_) == Fitness::kSilent &&
                               now < main()->arrivals.last_at() + kReportDelay;
  const double loss = is_beyond_meter ? kLossWorthLeaving : 0;
  return std::max(loss, main()->meter.loss()) > (2 * backup.meter.loss()) + kLossByChance;
}

MainState Choice::judge_flow(const Situation& situation, bool is_quiet, bool is_left_behind) const {
  if (is_quiet && main()->meter.has_missed(situation.now, kProbesForDoubt)) {
    return MainState::kSilent;
  }
  const bool is_held_up = main()->arrivals.queue() > 3 * kLag && !ladder_.backups.empty() &&
                          is_outrun(situation, *main(), *ladder_.backups.front());
  if (is_left_behind || is_held_up || lags(situation)) return MainState::kBehind;
  return is_quiet ? MainState::kQuiet : MainState::kSending;
}

bool Choice::lags(const Situation& situation) const {
  // A new main supplier has first to fill the holes that the last one left.
  if (ladder_.carriers.size() > 1 ||
      situation.now <= main_since_ + main()->round_trip(situation.now) + 200ms) {
    return false;
  }
  const Stream& stream = context_.feed.streams().back();
  const auto lacking_bytes = static_cast<double>(stream.missing().size() * stream.symbol_bytes());
  return from_seconds(8 * lacking_bytes / wire_bps(situation.beacon)) > kLag;
}

Choice::Tally Choice::tally_until(LocalTime end) const {
  return {end, main()->symbols_brought, context_.feed.streams().back().stored()};
}

bool Choice::brings_too_little(LocalTime now) {
  if (now < tally_.ends) return false;
  const Tally before = std::exchange(tally_, tally_until(now + kTallyTime));
  const std::uint64_t gained = tally_.gained - std::min(tally_.gained, before.gained);
  return gained >= kLeastToTally &&
         2 * ladder_.carriers.size() * (tally_.brought - before.brought) < gained;
}

bool Choice::is_further_on(const Supplier& other) const {
  // For frames, the main supplier gets credit only for what it has sent.
  Frontier reached = main()->offer.frontier;
  reached.capture = reached.spared = main()->delivered;
  // A revoked source may have been in a higher epoch than the one that this node now follows.
  if (reached.epoch > context_.feed.frontier().epoch) reached = {};
  return other.answered_at > main()->arrivals.last_at() + kReportDelay &&
         other.offer.frontier.is_ahead_of(reached);
}

Supplier* Choice::best_replacement(const Situation& situation) const {
  const LocalTime now = situation.now;
  return cheapest(suppliers_, [&](const Supplier& supplier) -> std::optional<Duration> {
    if (&supplier == main() || supplier.fitness(now, context_) < Fitness::kDistrusted) {
      return std::nullopt;
    }
    // The first backup is preferred. It was chosen so that a dead relay's children do not all turn
    // to one survivor.
    return cost_as_main(context_, situation, supplier) +
           cost_of_starving(context_, suppliers_, supplier) -
           (supplier.use == Use::kFirstBackup ? 1s : 0s) + (supplier.rest.holds(now) ? 1s : 0s) +
           (supplier.meter.has_missed(now, kProbesForDoubt) ? 10s : 0s) +
           (100 * supplier.distrust.left(now));
  });
}

void Choice::choose_first(const Situation& situation) {
  Supplier* best = best_replacement(situation);
  if (best == nullptr) return;
  first_offer_at_ = first_offer_at_.value_or(situation.now);
  const bool may_have_relays =
      directory_.version() == FeedTime{} ||
      (directory_.relay_count() > 0 && situation.now < *first_offer_at_ + kWaitForLinks) ||
      std::ranges::any_of(suppliers_,
                          [](const auto& entry) { return entry.second.role == Role::kRelay; });
  if (situation.is_edge && best->role == Role::kSource && may_have_relays &&
      situation.now < *first_offer_at_ + kWaitForRelays) {
    return;
  }
  change_main(situation.now, *best, "first parent", Severity::kInfo);
}

void Choice::consider_better(const Situation& situation) {
  const LocalTime now = situation.now;
  Supplier& current = *main();
  // Through a full line every path loses, and a handover would fill it further.
  const bool is_line_full =
      situation.line_bps[current.path.line] && current.arrivals.recent_loss() > kLossOnFullLine;
  if (is_line_full && !current.offer.draining) return;
  const auto cost_of = [&](const Supplier& supplier) {
    return cost_as_main(context_, situation, supplier) +
           cost_of_cover(context_, situation, suppliers_, supplier) +
           cost_of_spares(supplier.offer.frontier);
  };
  Supplier* best = cheapest(suppliers_, [&](const Supplier& supplier) -> std::optional<Duration> {
    if (!may_replace(now, context_, suppliers_, current, supplier)) return std::nullopt;
    return cost_of(supplier);
  });
  Duration gain{};
  if (best != nullptr) gain = current.offer.draining ? kForever : cost_of(current) - cost_of(*best);
  if (best != nullptr && gain < kWorthLosingFrames && is_risky(situation, current, *best) &&
      now > *first_offer_at_ + 5s)
    gain = {};
  if (gain < kWorthMoving + (current.meter.distance() / 5)) {
    move_at_.reset();
    return;
  }
  // Each node waits its own time, so that load drifts and does not stampede.
  const bool is_pressing = gain > kPressingGain || now < *first_offer_at_ + 5s;
  // One without a seat has only what others leave, and cannot afford to wait. But nobody rushes to
  // a source.
  const bool is_unseated =
      lacks_seat(current) && best->offer.room.spare > 0 && best->role == Role::kRelay;
  Duration longest_wait = is_unseated ? 100ms : is_pressing ? 1s : 10s;
  if (is_free_to_leave(context_, current)) longest_wait = {};
  if (!move_at_ || *move_at_ > now + longest_wait) {
    move_at_ = now + from_seconds(context_.random.between(0.2, 1) * to_seconds(longest_wait));
  }
  // The offer may be that of a relay which has just died.
  if (now < *move_at_ || best->meter.has_missed(now, kProbesForDoubt)) return;

  // Overload ends when the children leave, and must not draw them straight back.
  if (is_pressing && current.loss() > kLossWorthLeaving) current.rest.start(now, kRest);
  if (current.loss() > kLossWorthLeaving) current.meter.doubt_large(now);
  change_main(now, *best, reason_for_move(context_.policy, current, *best), Severity::kInfo);
  handover_ = {current.path, now + best->round_trip(now) + (2 * kReportDelay)};
}

void Choice::change_main(LocalTime now, Supplier& next, std::string_view reason,
                         Severity severity) {
  const Supplier* previous = main();
  ladder_ = {.carriers = {&next}};
  context_.parent = next.id();
  main_since_ = now;
  next.delivered = std::max(next.delivered, context_.feed.frontier().capture);
  tally_ = tally_until(now + (2 * next.round_trip(now)) + kTallyTime);
  move_at_.reset();
  handover_.reset();

  const auto& lines = context_.links.lines();
  const std::string& line = lines.at(next.path.line).name;
  const std::string to = lines.size() == 1 ? next.name : fmt::format("{} on {}", next.name, line);
  context_.events.report({severity,
                          "parent",
                          previous == nullptr
                              ? fmt::format("taking the feed from {}", to)
                              : fmt::format("moved from {} to {}: {}", previous->name, to, reason),
                          {{"name", next.name},
                           {"previous", previous != nullptr ? previous->name : ""},
                           {"line", line},
                           {"reason", std::string(reason)}}});
}

void Choice::choose_rest_of_ladder(const Situation& situation) {
  ladder_.carriers.resize(1);
  ladder_.backups.clear();
  add_carriers(situation);
  // On a narrow line a second backup would mostly send what the first does, unless that one can
  // fail with its region.
  const bool is_narrow =
      situation.line_bps.size() == 1 &&
      situation.line_bps[0].value_or(HUGE_VAL) < 2 * comfortable_bps(situation.beacon);
  while (ladder_.backups.size() < kBackups && add_backup(situation, false)) {
    if (is_narrow &&
        (main()->role == Role::kSource || !is_all_in_region_of(ladder_, *ladder_.backups.front())))
      break;
  }
  // The source is the last rung, in case every relay dies.
  if (!main()->leads() && std::ranges::none_of(ladder_.backups, &Supplier::leads)) {
    add_backup(situation, true);
  }
  if (main()->leads() && ladder_.backups.empty()) {
    Supplier* standby = standby_below(situation.now, suppliers_, context_.self);
    if (standby != nullptr && standby->id() != main()->id()) ladder_.backups.push_back(standby);
  }
  for (auto& [path, supplier] : suppliers_) supplier.use = Use::kCandidate;
  for (Supplier* backup : ladder_.backups) backup->use = Use::kBackup;
  if (!ladder_.backups.empty()) ladder_.backups.front()->use = Use::kFirstBackup;
  for (Supplier* carrier : ladder_.carriers) {
    ensure(carrier->use == Use::kCandidate, "a carrier stands on the ladder once");
    carrier->use = Use::kMain;
  }
}

void Choice::add_carriers(const Situation& situation) {
  const double wanted = comfortable_bps(situation.beacon);
  const auto capacity_of = [&](const Supplier& carrier) {
    return situation.capacity_of(carrier.path).value_or(wanted);
  };
  const double most = std::min(wanted, situation.host_bps.value_or(wanted));
  for (double total = capacity_of(*main()); total < most;) {
    Supplier* next = cheapest(suppliers_, [&](const Supplier& supplier) -> std::optional<Duration> {
      const bool line_is_used = std::ranges::any_of(ladder_.carriers, [&](const Supplier* carrier) {
        // Where the narrow place is the server's line, its other lines add to it.
        const bool is_thin_at_server =
            capacity_of(*carrier) < situation.line_bps[carrier->path.line].value_or(wanted);
        return carrier->path.line == supplier.path.line &&
               (carrier->path.peer_line == supplier.path.peer_line || !is_thin_at_server);
      });
      if (line_is_used || supplier.id() != main()->id() ||
          supplier.fitness(situation.now, context_) < Fitness::kResting) {
        return std::nullopt;
      }
      return cost_as_main(context_, situation, supplier) -
             (supplier.use == Use::kMain ? kWorthChangingBackup : 0ms);
    });
    if (next == nullptr) return;
    ladder_.carriers.push_back(next);
    total += capacity_of(*next);
  }
}

bool Choice::add_backup(const Situation& situation, bool must_lead) {
  const Use use = ladder_.backups.empty() ? Use::kFirstBackup : Use::kBackup;
  Supplier* best = cheapest(suppliers_, [&](const Supplier& supplier) -> std::optional<Duration> {
    const bool is_taken = std::ranges::count(ladder_.carriers, &supplier) > 0 ||
                          std::ranges::count(ladder_.backups, &supplier) > 0;
    // Nobody else keeps it drawing the feed, and a server does not for a backup's sake.
    const bool would_be_idle =
        !situation.is_edge && supplier.offer.room.takers == 1 && supplier.id() != main()->id();
    // In this node's own dropout all fall silent, and the backups are needed the moment it ends.
    const Fitness fitness = supplier.fitness(situation.now, context_);
    const bool may_be_unheard =
        fitness == Fitness::kSilent && supplier.use != Use::kCandidate &&
        supplier.answered_at != kLongAgo &&
        (ladder_.main_state == MainState::kSilent || main()->has_just_returned(situation.now));
    if (supplier.is_needless && !ladder_.backups.empty()) return std::nullopt;
    if (is_taken || would_be_idle || (must_lead && !supplier.leads()) ||
        (fitness < Fitness::kResting && !may_be_unheard)) {
      return std::nullopt;
    }
    return cost_as_backup(context_, situation, supplier, ladder_) +
           (may_be_unheard ? kUnheard : 0ms) + cost_of_starving(context_, suppliers_, supplier) -
           (supplier.use == use ? kWorthChangingBackup : 0ms);
  });
  if (best != nullptr) ladder_.backups.push_back(best);
  return best != nullptr;
}

}  // namespace lockstep
