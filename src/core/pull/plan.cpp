#include "core/pull/plan.h"

#include <cmath>
#include <numeric>

#include "core/base/ensure.h"

namespace lockstep {
namespace {

/// The longest dropout of an edge's only line that a reserve is kept for.
constexpr Duration kDropout = 650ms;
/// Groups of parity cost far more for each member if there is less time than this to gather them.
constexpr Duration kGroupTime = 60ms;
/// But a relay's far children gain more from having its holes filled sooner.
constexpr Duration kLeastGroupTime = 20ms;
constexpr double kLeastGroupBytes = 25'000;
/// A backup's groups may be shorter, since it seldom has to send many.
constexpr Duration kBackupGroupTime = 5ms;
/// Orders leave on a tick, and one may be lost.
constexpr Duration kOrderMargin = 20ms;
/// One send takes no more than this, so gathering more saves no sends.
constexpr double kLargestSendBytes = 56'000;
/// But up to this it saves wake-ups, since the supplier can then send on its tick.
constexpr Duration kTickGathering = 30ms;
constexpr Duration kLongestGathering = 80ms;
/// A line with less than this many feeds has no room for bursts.
constexpr double kWideLine = 4;
constexpr double kRoomForParity = 1.5;
/// In feeds: the least that a backup is worth asking for.
constexpr double kLeastWorthAsking = 0.05;
constexpr double kMostLossOnLine = 0.4;
/// Each backup leaves some of the line for the rungs below it.
constexpr double kBackupsShare = 2.0 / 3;
constexpr double kNoLimit = 1e12;
/// After a failure a keyframe has to come again, in what is left of the latency.
constexpr int kKeyframesInALatency = 8;

Duration round_of(const Situation& situation, const Supplier& supplier) {
  return supplier.round_trip(situation.now) + kReportDelay;
}

/// How long before its deadline a frame is here at the latest, when the supplier sends it at once.
/// Parity and requests are timed by this, since they must not come too late.
Duration lead_on_arrival(const Situation& situation, const Supplier& supplier) {
  return situation.beacon.latency - supplier.offer.age - supplier.transit(situation.now);
}

/// How long before its deadline a symbol must be asked for at the latest.
Duration last_chance(Duration needed_lead, Duration round_trip) {
  return needed_lead + round_trip + kGuardTime + kBackupGroupTime;
}

Duration last_chance(const Situation& situation, const Supplier& backup) {
  return last_chance(situation.demand.last, backup.round_trip(situation.now));
}

/// Zero unless the feed's share of the line is too slow for its keyframes.
double pace_for_keyframes(const Situation& situation, const Supplier& supplier) {
  const double wanted = 8 * situation.largest_frame_bytes * kKeyframesInALatency /
                        to_seconds(std::max<Duration>(situation.beacon.latency, 1ms));
  const bool is_slow = situation.capacity_of(supplier.path).value_or(kNoLimit) < wanted;
  return is_slow && !situation.path_bps.contains(supplier.path)
             ? situation.keyframe_bps.at(supplier.path.line)
             : 0;
}

/// How much later than other frames a keyframe is whole, for the time that it takes on a narrow
/// line.
Duration keyframe_time(const Situation& situation, const Supplier& supplier) {
  if (situation.largest_frame_bytes == 0) return {};
  const double bps = std::max(situation.capacity_of(supplier.path).value_or(kNoLimit),
                              pace_for_keyframes(situation, supplier));
  return from_seconds(8 * situation.largest_frame_bytes / std::max(bps, 1e3));
}

Terms terms_for(const Situation& situation, const Supplier& supplier, double bps) {
  const Duration transit = supplier.transit(situation.now);
  const Duration available = situation.beacon.latency - Duration(supplier.offer.age);
  // Asking for more than there is would only buy many small, costly groups.
  const Duration most = available - kGuardTime - kLeastGroupTime;
  return {
      .last_lead = to_millis16(std::max(transit, std::min(situation.demand.last + transit, most))),
      .useless_lead = to_millis16(supplier.meter.fast_transit() - 5ms),
      .round_trip = to_millis16(supplier.round_trip(situation.now)),
      .loss_percent = static_cast<std::uint8_t>(std::lround(100 * supplier.arrivals.recent_loss())),
      .kbps = static_cast<std::uint32_t>(bps / 1e3)};
}

/// Spends a carrier's slack: first on a reserve for a dropout, and what is left on gathering.
void spend_slack(const Situation& situation, const Supplier& carrier, bool is_alone, Terms& terms) {
  const Duration transit = carrier.transit(situation.now);
  const Duration latency = situation.beacon.latency;
  const Duration round = round_of(situation, carrier);
  const Duration after_dropout = kDropout + last_chance(situation, carrier);
  const Duration wanted = transit + (situation.is_edge ? after_dropout : situation.demand.reserve);
  const double bps = wire_bps(situation.beacon);
  const Duration group_time = std::max(kGroupTime, from_seconds(8 * kLeastGroupBytes / bps));
  const Duration most = latency - carrier.offer.age - kGuardTime - group_time;
  // A download gives way only over seconds, so the share of its queue that catching up will need
  // has to be held beforehand. A firm reserve holds it with parity, which is of use meanwhile.
  const bool is_firm = situation.demand.reserve_is_firm ||
                       (situation.is_edge && situation.crowded_lines.contains(carrier.path.line));
  // A narrow line needs its room for repairs. A lone path is kept as cheap as it can be, unless it
  // has shown that it drops out.
  if (terms.kbps * 1e3 > kRoomForParity * bps && (wanted <= most || is_firm || !is_alone)) {
    terms.reserve_lead = to_millis16(std::min(wanted, most));
    terms.reserve_is_firm = is_firm;
  }

  if (terms.kbps * 1e3 < kWideLine * bps) return;
  // A symbol waits once to be sent, and each of two rounds of repair waits at both ends.
  const Duration repaired =
      std::max<Duration>(carrier.offer.repaired_age, carrier.offer.age + (2 * round));
  const Duration worthwhile =
      std::clamp(from_seconds(8 * kLargestSendBytes / bps), kTickGathering, kLongestGathering);
  // Short sends are what fills a processor. That loses frames for certain, and a dropout only may.
  const bool are_sends_short = bps * to_seconds(kLongestGathering) < 8 * kLargestSendBytes;
  const bool saves_processor = carrier.offer.room.is_short_of_time && are_sends_short;
  if (!situation.is_edge && !saves_processor) return;
  const Duration kept = !situation.is_edge ? transit + situation.demand.last
                        : saves_processor  ? wanted - kDropout
                                           : wanted;
  terms.gathering = to_millis16(std::min((latency - kept - repaired) / 5, worthwhile));
}

/// What each carrier may send: what its path carries, within what those before it leave of its
/// line's rate and the host's.
std::vector<double> rates_of(const Situation& situation, const std::vector<Supplier*>& carriers) {
  std::vector<double> rates;
  std::optional<double> left = situation.host_bps;
  std::vector<std::optional<double>> left_on_lines = situation.line_bps;
  for (const Supplier* carrier : carriers) {
    std::optional<double>& left_on_line = left_on_lines.at(carrier->path.line);
    rates.push_back(tighter(situation.capacity_of(carrier->path), tighter(left, left_on_line))
                        .value_or(kNoLimit));
    if (left) *left -= rates.back();
    if (left_on_line) *left_on_line -= rates.back();
  }
  return rates;
}

/// Fills the carriers' lines in turn. But if all are thin and none is costly, each takes its
/// proportion, so that a keyframe is through all of them at the same time.
std::vector<Stripe> split_feed(const Situation& situation, const std::vector<Supplier*>& carriers,
                               const std::vector<double>& rates) {
  const bool is_even = std::ranges::none_of(carriers, &Supplier::costly) &&
                       std::ranges::max(rates) < comfortable_bps(situation.beacon);
  std::vector<double> parts;
  double left = comfortable_bps(situation.beacon);
  for (const double bps : rates) {
    parts.push_back(std::min(left, std::max(1.0, bps)));
    if (!is_even) left -= parts.back();
  }
  const double total = std::reduce(parts.begin(), parts.end());
  std::vector<Stripe> stripes;
  double so_far = 0;
  for (const double part : parts) {
    so_far += part;
    stripes.push_back({stripes.empty() ? std::uint8_t{0} : stripes.back().to,
                       static_cast<std::uint8_t>(std::lround(Stripe::kWhole * so_far / total))});
  }
  return stripes;
}

void ask_from(const Situation& situation, Rung& rung, Duration lead) {
  const Duration way_there =
      rung.supplier->round_trip(situation.now) - rung.supplier->transit(situation.now);
  rung.terms.fill_lead = to_millis16(lead - way_there);
  rung.asked_from = lead + kOrderMargin;
}

/// The rungs so far, and the rate that they leave on each line, and on all together.
struct Draft {
  std::vector<Rung> rungs;
  std::vector<double> left_on_line;
  double left_on_host = kNoLimit;

  [[nodiscard]] double left_on(LineIndex line) const {
    return std::min(left_on_line[line], left_on_host);
  }
  void take(LineIndex line, double bps) {
    left_on_line[line] -= bps;
    left_on_host -= bps;
  }
};

/// The rate that has to be kept free for a carrier. What it loses counts only as far as a full line
/// explains it, or a throttled relay would keep the line from its backup.
double claim_on_line(const Situation& situation, const Rung& rung, MainState main_state) {
  if (main_state == MainState::kSilent) return 0;
  // After a dropout or an overflow, it will fill the line as soon as it hears what is lacking.
  if (situation.now < rung.supplier->returned_at + round_of(situation, *rung.supplier) + kLag ||
      (situation.overfilled_lines.contains(rung.supplier->path.line) &&
       situation.now < rung.supplier->arrivals.last_loss_at() + kLag)) {
    return std::min(rung.terms.kbps * 1e3, full_pace_bps(situation.beacon));
  }
  const Arrivals& arrivals = rung.supplier->arrivals;
  const double used = kLeastToCarry * arrivals.rate().bps(situation.now) /
                      (1 - std::min(arrivals.recent_loss(), kMostLossOnLine));
  const double least = kLeastToCarry * wire_bps(situation.beacon) * rung.terms.stripe.share();
  // On a line that is too thin, a carrier pauses because it leaves out groups of pictures.
  const bool may_be_skipping = rung.terms.kbps * 1e3 < least;
  return main_state < MainState::kBehind || may_be_skipping ? std::max(used, least) : used;
}

/// Whether another carrier has stopped while this one goes on. Until then what the node lacks of
/// that one's stripe is on its way, and a copy would only fill a line that is thin already.
bool has_to_cover(const Situation& situation, const Ladder& ladder, const Supplier& carrier) {
  const Duration pause =
      kReportDelay + from_seconds(2 / std::max(situation.beacon.frames_per_second, 10.0F));
  return std::ranges::any_of(ladder.carriers, [&](const Supplier* other) {
    return other->arrivals.last_at() + pause < carrier.arrivals.last_at() ||
           other->delivered + 2 * kLag < carrier.delivered ||
           other->arrivals.recent_loss() > kMostLossOnLine;
  });
}

void add_carriers(const Situation& situation, const Ladder& ladder, Draft& draft) {
  const std::vector<double> rates = rates_of(situation, ladder.carriers);
  const std::vector<Stripe> stripes = split_feed(situation, ladder.carriers, rates);
  for (Supplier* carrier : ladder.carriers) {
    Rung rung{carrier, terms_for(situation, *carrier, rates[draft.rungs.size()])};
    rung.terms.stripe = stripes[draft.rungs.size()];
    spend_slack(situation, *carrier, situation.is_edge && ladder.backups.empty(), rung.terms);
    ask_from(situation, rung, last_chance(situation, *carrier) + round_of(situation, *carrier));
    const bool is_thin = rates[draft.rungs.size()] < comfortable_bps(situation.beacon);
    if (ladder.carriers.size() > 1 && is_thin && !has_to_cover(situation, ladder, *carrier))
      rung.terms.fill_lead = {};
    draft.take(carrier->path.line, claim_on_line(situation, rung, ladder.main_state));
    draft.rungs.push_back(rung);
  }
}

/// A flow that goes on with no fault is worth it only where it has room.
bool is_worth_it_as_first(const Situation& situation, const Supplier& backup, Cover cover,
                          double bps) {
  return cover == Cover::kOnRequest || (cover == Cover::kAlways && has_room_as_backup(backup) &&
                                        bps > 1.5 * wire_bps(situation.beacon));
}

/// A supplier that hardly has time for parity would not do alone if the other died, so a second
/// backup flows too.
bool is_needed_as_second(const Situation& situation, const Draft& draft, const Supplier& backup,
                         Cover cover) {
  return draft.rungs.size() == 2 && cover == Cover::kAlways && backup.role == Role::kRelay &&
         has_room_as_backup(backup) && std::ranges::any_of(draft.rungs, [&](const Rung& rung) {
           return lack_of_slack(situation, *rung.supplier) > 0ms;
         });
}

bool can_fail_with(const Supplier& main, const Supplier& other) {
  return other.role == Role::kRelay &&
         (other.shares_region_with(main) || other.shares_relay_with(main));
}

/// Whether a backup has not been heard since the main supplier stopped, and one failure would
/// explain both.
bool may_be_gone_too(const Ladder& ladder, const Supplier& backup) {
  const Supplier& main = *ladder.carriers.front();
  return ladder.main_state != MainState::kSending && can_fail_with(main, backup) &&
         backup.heard_at() < main.heard_at() + (2 * kReportDelay) &&
         !std::ranges::all_of(
             ladder.backups, [&](const Supplier* other) { return can_fail_with(main, *other); });
}

double share_of_line(const Ladder& ladder, const Supplier& backup, bool has_taken_over) {
  return has_taken_over && !may_be_gone_too(ladder, backup) ? 1 : kBackupsShare;
}

/// One that seems dead must not keep the line from a rung that lives.
double claim_of_backup(const Situation& situation, const Ladder& ladder, const Supplier& backup,
                       double bps) {
  if (may_be_gone_too(ladder, backup) && backup.meter.has_missed(situation.now, 1)) return 0;
  return std::min(bps, full_pace_bps(situation.beacon));
}

/// Whether one failure could take the main supplier and every backup so far, and leave this one.
bool is_first_apart(const Draft& draft, const Supplier& backup) {
  const Supplier& main = *draft.rungs.front().supplier;
  const auto fails_with_main = [&](const Supplier* other) { return can_fail_with(main, *other); };
  return !fails_with_main(&backup) &&
         std::ranges::all_of(draft.rungs, fails_with_main, &Rung::supplier);
}

/// All of a relay's edges depend on it, so it does not leave a change of source to a single try.
bool is_far_standby(const Situation& situation, const Supplier& backup, const Supplier& main) {
  return !situation.is_edge && backup.role == Role::kSource && main.leads() &&
         has_room_as_backup(backup) && shortfall_of(situation, backup, main) > 0ms;
}

/// The lead at which the main supplier has had a round of repair.
Duration lead_when_repaired(const Situation& situation, const Rung& carrier) {
  const Supplier& main = *carrier.supplier;
  return lead_on_arrival(situation, main) - (3 * Duration(carrier.terms.gathering)) - kOrderMargin -
         std::max<Duration>(main.offer.repaired_age - main.offer.age, round_of(situation, main));
}

/// The lead until which the first backup leaves a symbol to the main supplier.
Duration patience_of(const Situation& situation, const Supplier& backup, const Rung& carrier) {
  const Duration first_try = lead_on_arrival(situation, *carrier.supplier);
  const Duration round = round_of(situation, backup);
  if (is_outrun(situation, *carrier.supplier, backup)) return kMaxLatency;
  // The main supplier's repairs are not waited for if they would leave the backup only one try.
  const Duration two_tries = last_chance(situation, backup) + round;
  const Duration repaired = lead_when_repaired(situation, carrier);
  return repaired >= two_tries ? repaired
                               : std::min(first_try - kOrderMargin, two_tries + kOrderMargin);
}

/// It waits while two rounds still fit, unless the main supplier is known to be failing.
Duration lead_of_first(const Situation& situation, const Supplier& backup, const Rung& carrier,
                       MainState main_state) {
  if (main_state >= MainState::kBehind) return kMaxLatency;
  const Duration latest = last_chance(situation, backup);
  const Duration earliest = latest + (2 * round_of(situation, backup));
  if (main_state == MainState::kQuiet) return earliest;
  return std::clamp(patience_of(situation, backup, carrier), latest, earliest);
}

void add_backups(const Situation& situation, const Ladder& ladder, Draft& draft) {
  const Supplier& main = *ladder.carriers.front();
  // Both are leads: how long before a symbol's deadline those above have had their chance.
  const Duration main_is_done = lead_when_repaired(situation, draft.rungs.front());
  Duration above_is_done = ladder.main_state == MainState::kSending ? main_is_done : kMaxLatency;
  for (Supplier* backup : ladder.backups) {
    const bool is_first = draft.rungs.size() == ladder.carriers.size();
    const Duration latest = last_chance(situation, *backup);
    const Cover cover = cover_of(situation, *backup, main);
    const double left = draft.left_on(backup->path.line);
    const bool has_taken_over = is_first && ladder.main_state != MainState::kSending;
    const double bps = left * share_of_line(ladder, *backup, has_taken_over);
    const bool is_worth_it =
        is_first ? is_worth_it_as_first(situation, *backup, cover, bps)
                 : latest < std::max(main_is_done, above_is_done) ||
                       (cover == Cover::kOnRequest && is_first_apart(draft, *backup)) ||
                       is_needed_as_second(situation, draft, *backup, cover);
    if (!is_worth_it || bps < kLeastWorthAsking * wire_bps(situation.beacon)) continue;

    draft.take(backup->path.line, claim_of_backup(situation, ladder, *backup, bps));
    Rung rung{backup, terms_for(situation, *backup, bps)};
    rung.terms.stands_in = has_taken_over;
    const Duration round = round_of(situation, *backup);
    // Those above it may have died with the main supplier.
    const int tries = ladder.main_state == MainState::kSilent ? 2 : 1;
    const Duration lead =
        is_first ? lead_of_first(situation, *backup, draft.rungs.front(), ladder.main_state)
                 : std::clamp(above_is_done, latest, latest + (tries * round));
    const bool flows =
        cover == Cover::kAlways || (is_first && is_far_standby(situation, *backup, main));
    ask_from(situation, rung, flows ? kMaxLatency : lead);
    // Nobody waits for a rung that may be dead.
    if (ladder.main_state != MainState::kSilent || backup->has_answered_since(main.heard_at())) {
      above_is_done = lead - round;
    }
    draft.rungs.push_back(rung);
  }
}

/// The main supplier has the pace for a keyframe, and so have its backups once it has fallen
/// silent.
void hasten_keyframes(const Situation& situation, const Ladder& ladder, std::vector<Rung>& rungs) {
  if (ladder.carriers.size() > 1) return;
  for (Rung& rung : rungs) {
    const double kbps = pace_for_keyframes(situation, *rung.supplier) / 1e3;
    rung.terms.kbps = std::max(rung.terms.kbps, static_cast<std::uint32_t>(kbps));
    if (ladder.main_state != MainState::kSilent) return;
  }
}

}  // namespace

std::optional<double> Situation::capacity_of(Path path) const {
  const std::optional<double> line = line_bps.at(path.line);
  const auto own = path_bps.find(path);
  return own == path_bps.end() ? line : std::min(own->second, line.value_or(own->second));
}

Cover cover_of(const CoverTimes& times) {
  if (times.backup_lead <= 0ms) return Cover::kNone;
  // A lead is that of a frame's last symbol, and the others are here sooner.
  return last_chance(times.needed_lead, times.backup_round_trip) < times.main_lead + kGuardTime
             ? Cover::kOnRequest
             : Cover::kAlways;
}

bool is_outrun(const Situation& situation, const Supplier& main, const Supplier& backup) {
  return lead_on_arrival(situation, backup) - round_of(situation, backup) >
         lead_on_arrival(situation, main);
}

Duration usual_lead(const Situation& situation, const Supplier& supplier) {
  return situation.beacon.latency - supplier.offer.usual_age - supplier.meter.usual_transit();
}

bool is_in_time(const Situation& situation, const Supplier& supplier) {
  return usual_lead(situation, supplier) > 0ms;
}

Duration lack_of_slack(const Situation& situation, const Supplier& supplier) {
  return std::max<Duration>(0ms,
                            situation.demand.last + kGroupTime - usual_lead(situation, supplier));
}

Cover cover_of(const Situation& situation, const Supplier& backup, const Supplier& main) {
  return cover_of({.main_lead = usual_lead(situation, main) - keyframe_time(situation, main),
                   .backup_lead = usual_lead(situation, backup),
                   .backup_round_trip = backup.round_trip(situation.now),
                   .needed_lead = situation.demand.last});
}

bool could_be_asked(const Situation& situation, const Supplier& backup, const Supplier& main) {
  // This goes by the probes, since the worst transit wavers. A move needs more time to spare than
  // staying does.
  const Duration margin = main.use == Use::kMain ? kOrderMargin / 2 : kReportDelay;
  return cover_of({.main_lead = usual_lead(situation, main) - keyframe_time(situation, main),
                   .backup_lead = usual_lead(situation, backup),
                   .backup_round_trip = backup.meter.round_trip() + margin,
                   .needed_lead = situation.demand.last}) == Cover::kOnRequest;
}

Duration shortfall_of(const Situation& situation, const Supplier& backup, const Supplier& main) {
  return std::max<Duration>(0ms, last_chance(situation, backup) + round_of(situation, backup) -
                                     lead_on_arrival(situation, main));
}

bool has_room_as_backup(const Supplier& backup) {
  return backup.offer.room.claims_ahead < backup.offer.room.spare;
}

double comfortable_bps(const Beacon& beacon) { return kComfortable * wire_bps(beacon.full_bps()); }

std::vector<Rung> make_plan(const Situation& situation, const Ladder& ladder) {
  Draft draft{.left_on_host = situation.host_bps.value_or(kNoLimit)};
  for (const auto& bps : situation.line_bps) draft.left_on_line.push_back(bps.value_or(kNoLimit));
  add_carriers(situation, ladder, draft);
  ensure(draft.rungs.front().terms.stripe.from == 0 &&
             draft.rungs.back().terms.stripe.to == Stripe::kWhole,
         "the carriers' stripes make up the whole feed");
  add_backups(situation, ladder, draft);
  hasten_keyframes(situation, ladder, draft.rungs);
  return draft.rungs;
}

}  // namespace lockstep
