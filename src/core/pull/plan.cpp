#include "core/pull/plan.h"

#include <cmath>
#include <numeric>

namespace lockstep {
namespace {

/// For jitter beyond what was measured, and a late wake-up at either end.
constexpr Duration kTransitMargin = 8ms;
/// The longest dropout of an edge's only line that a reserve is kept for.
constexpr Duration kDropout = 650ms;
/// Groups of parity cost far more for each member if there is less time than this to gather them.
constexpr Duration kGroupTime = 60ms;
constexpr double kLeastGroupBytes = 25'000;
/// A backup's groups may be shorter, since it seldom has to send many.
constexpr Duration kBackupGroupTime = 25ms;
/// Orders leave on a tick, and one may be lost.
constexpr Duration kOrderMargin = 20ms;
/// One send takes no more than this, so gathering more saves no sends.
constexpr double kLargestSendBytes = 56'000;
/// But up to this it saves wake-ups, since the supplier can then send on its tick.
constexpr Duration kTickGathering = 30ms;
constexpr Duration kLongestGathering = 80ms;
/// A line with less than this many feeds has no room for bursts.
constexpr double kWideLine = 4;
constexpr double kRoomForParity = 2.8;
/// Under such a loss, even a narrow line spares a backup this much of the feed, which shows whose
/// fault the loss is.
constexpr double kSuspectLoss = 0.3;
constexpr double kLeastForBackup = 0.25;
/// In feeds: what a carrier needs for the feed and ordinary repair, and the least that a backup is
/// worth asking for.
constexpr double kLeastToCarry = 1.15;
constexpr double kLeastWorthAsking = 0.05;
/// Each backup leaves some of the line for the rungs below it.
constexpr double kBackupsShare = 2.0 / 3;
constexpr double kNoLimit = 1e12;

Duration round_of(const Situation& situation, const Supplier& supplier) {
  return supplier.round_trip(situation.now) + kReportDelay;
}

/// How long before its deadline a symbol is here, when the supplier sends it at once.
Duration lead_on_arrival(const Situation& situation, const Supplier& supplier) {
  return situation.beacon.latency - supplier.offer.age - supplier.transit(situation.now);
}

bool is_enough(Duration lead, Duration needed_lead) {
  return lead > needed_lead + (2 * kGuardTime);
}

/// How long before its deadline a symbol must be asked for at the latest.
Duration last_chance(Duration needed_lead, Duration round_trip) {
  return needed_lead + round_trip + kTransitMargin + kGuardTime + kBackupGroupTime;
}

Duration last_chance(const Situation& situation, const Supplier& backup) {
  return last_chance(situation.demand.last, backup.round_trip(situation.now));
}

Terms terms_for(const Situation& situation, const Supplier& supplier, double bps) {
  const Duration transit = supplier.transit(situation.now) + kTransitMargin;
  const Duration available = situation.beacon.latency - Duration(supplier.offer.age);
  // Asking for more than there is would only buy many small, costly groups.
  const Duration most = available - kGuardTime - kGroupTime;
  return {
      .last_lead = to_millis16(std::max(transit, std::min(situation.demand.last + transit, most))),
      .useless_lead = to_millis16(supplier.meter.fast_transit() - 5ms),
      .round_trip = to_millis16(supplier.round_trip(situation.now)),
      .loss_percent = static_cast<std::uint8_t>(std::lround(100 * supplier.arrivals.recent_loss())),
      .kbps = static_cast<std::uint32_t>(std::min(bps, full_pace_bps(situation.beacon)) / 1e3)};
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

  if (!situation.is_edge || terms.kbps * 1e3 < kWideLine * bps) return;
  // A symbol waits once to be sent, and each of two rounds of repair waits at both ends.
  const Duration repaired =
      std::max<Duration>(carrier.offer.repaired_age, carrier.offer.age + (2 * round));
  const Duration worthwhile =
      std::clamp(from_seconds(8 * kLargestSendBytes / bps), kTickGathering, kLongestGathering);
  terms.gathering = to_millis16(std::min((latency - wanted - repaired) / 5, worthwhile));
}

/// Fills the carriers' lines in turn. If even all together are tight, each takes its proportion.
std::vector<Stripe> split_feed(const Situation& situation, const std::vector<Supplier*>& carriers) {
  std::vector<double> parts;
  double left = comfortable_bps(situation.beacon);
  for (const Supplier* carrier : carriers) {
    parts.push_back(std::min(left, situation.capacity_of(carrier->path).value_or(left)));
    left -= parts.back();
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

/// The rungs so far, and the rate that they leave on each line.
struct Draft {
  std::vector<Rung> rungs;
  std::vector<double> left_on_line;
};

/// The rate that has to be kept free for a carrier. It is none once the carrier has stopped.
double claim_on_line(const Situation& situation, const Rung& rung, MainState main_state) {
  const Arrivals& arrivals = rung.supplier->arrivals;
  const double least = kLeastToCarry * wire_bps(situation.beacon) * rung.terms.stripe.share();
  // On a line that is too thin, a carrier pauses because it leaves out groups of pictures.
  const bool may_be_skipping = rung.terms.kbps * 1e3 < least;
  const double sent =
      arrivals.rate().bps(situation.now) / (1 - std::min(arrivals.recent_loss(), 0.5));
  if (main_state < (may_be_skipping ? MainState::kSilent : MainState::kBehind)) {
    return std::max(sent, least);
  }
  return situation.now > arrivals.last_at() + kReportDelay ? 0 : sent;
}

void add_carriers(const Situation& situation, const Ladder& ladder, Draft& draft) {
  const std::vector<Stripe> stripes = split_feed(situation, ladder.carriers);
  for (Supplier* carrier : ladder.carriers) {
    Rung rung{carrier, terms_for(situation, *carrier,
                                 situation.capacity_of(carrier->path).value_or(kNoLimit))};
    rung.terms.stripe = stripes[draft.rungs.size()];
    spend_slack(situation, *carrier, situation.is_edge && ladder.backups.empty(), rung.terms);
    ask_from(situation, rung, last_chance(situation, *carrier) + round_of(situation, *carrier));
    draft.left_on_line[carrier->path.line] -= claim_on_line(situation, rung, ladder.main_state);
    draft.rungs.push_back(rung);
  }
}

/// The rate that the first backup may use, out of what is `left` on its line.
double rate_of_first_backup(const Situation& situation, const Ladder& ladder,
                            const Supplier& backup, double left) {
  const double feed_bps = wire_bps(situation.beacon);
  const double bps = ladder.main_state == MainState::kSending ? left * kBackupsShare : left;
  const bool is_suspect = ladder.carriers.front()->arrivals.recent_loss() > kSuspectLoss &&
                          situation.line_bps[backup.path.line] > 1.3 * feed_bps;
  return is_suspect ? std::max(bps, kLeastForBackup * feed_bps) : bps;
}

/// A flow that goes on with no fault is worth it only where it has room.
bool is_worth_it_as_first(const Situation& situation, const Supplier& backup, Cover cover,
                          double bps) {
  return cover == Cover::kOnRequest || (cover == Cover::kAlways && has_room_as_backup(backup) &&
                                        bps > 1.5 * wire_bps(situation.beacon));
}

void add_backups(const Situation& situation, const Ladder& ladder, Draft& draft) {
  const Supplier& main = *ladder.carriers.front();
  // Both are leads: how long before a symbol's deadline those above have had their chance.
  const Duration main_is_done =
      lead_on_arrival(situation, main) - (3 * Duration(draft.rungs.front().terms.gathering)) -
      kOrderMargin -
      std::max<Duration>(main.offer.repaired_age - main.offer.age, round_of(situation, main));
  Duration above_is_done = ladder.main_state == MainState::kSending ? main_is_done : kMaxLatency;
  for (Supplier* backup : ladder.backups) {
    const bool is_first = draft.rungs.size() == ladder.carriers.size();
    const Duration latest = last_chance(situation, *backup);
    const Cover cover = cover_of(situation, *backup, main);
    double& left = draft.left_on_line[backup->path.line];
    const double bps =
        is_first ? rate_of_first_backup(situation, ladder, *backup, left) : left * kBackupsShare;
    const bool is_worth_it = is_first ? is_worth_it_as_first(situation, *backup, cover, bps)
                                      : latest < std::max(main_is_done, above_is_done);
    if (!is_worth_it || bps < kLeastWorthAsking * wire_bps(situation.beacon)) continue;

    left -= std::min(bps, full_pace_bps(situation.beacon));
    Rung rung{backup, terms_for(situation, *backup, bps)};
    const Duration round = round_of(situation, *backup);
    // A backup waits while two rounds still fit, unless the main supplier is known to be failing.
    const Duration earliest = is_first && ladder.main_state >= MainState::kBehind
                                  ? kMaxLatency
                                  : latest + ((is_first ? 2 : 1) * round);
    const Duration lead = std::max(latest, std::min(above_is_done, earliest));
    ask_from(situation, rung, cover == Cover::kAlways ? kMaxLatency : lead);
    // Nobody waits for a rung that may be dead.
    if (ladder.main_state != MainState::kSilent || backup->has_answered_since(main.heard_at())) {
      above_is_done = lead - round;
    }
    draft.rungs.push_back(rung);
  }
}

}  // namespace

std::optional<double> Situation::capacity_of(Path path) const {
  const std::optional<double> line = line_bps.at(path.line);
  const auto own = path_bps.find(path);
  return own == path_bps.end() ? line : std::min(own->second, line.value_or(own->second));
}

Cover cover_of(const CoverTimes& times) {
  if (!is_enough(times.backup_lead, times.needed_lead)) return Cover::kNone;
  // Most symbols are here a frame sooner than the age says, which is that of a frame's last.
  return last_chance(times.needed_lead, times.backup_round_trip) < times.main_lead + kGuardTime
             ? Cover::kOnRequest
             : Cover::kAlways;
}

bool is_in_time(const Situation& situation, const Supplier& supplier) {
  return is_enough(lead_on_arrival(situation, supplier), situation.demand.last);
}

Cover cover_of(const Situation& situation, const Supplier& backup, const Supplier& main) {
  return cover_of({.main_lead = lead_on_arrival(situation, main),
                   .backup_lead = lead_on_arrival(situation, backup),
                   .backup_round_trip = backup.round_trip(situation.now),
                   .needed_lead = situation.demand.last});
}

Duration shortfall_of(const Situation& situation, const Supplier& backup, const Supplier& main) {
  return std::max<Duration>(0ms, last_chance(situation, backup) + round_of(situation, backup) -
                                     lead_on_arrival(situation, main));
}

bool has_room_as_backup(const Supplier& backup) {
  return backup.offer.room.claims_ahead < backup.offer.room.spare;
}

double comfortable_bps(const Beacon& beacon) { return 1.35 * wire_bps(beacon); }

std::vector<Rung> make_plan(const Situation& situation, const Ladder& ladder) {
  Draft draft;
  for (const auto& bps : situation.line_bps) draft.left_on_line.push_back(bps.value_or(kNoLimit));
  add_carriers(situation, ladder, draft);
  add_backups(situation, ladder, draft);
  return draft.rungs;
}

}  // namespace lockstep
