#include "core/host/downlinks.h"

namespace lockstep {
namespace {

using Taker = Downlinks::Taker;

/// Feeds are owed a line of 1.4 times their sum, and their rates are known to a few percent.
constexpr double kFits = 1.32;
/// Of their rates on the wire: what feeds that only just fit need to come back, and to stay.
constexpr double kLeastToReturn = 1.13;
constexpr double kLeastToStay = 1.05;
constexpr double kLeastToKeep = 1.3;
/// With room to catch up after a failover.
constexpr double kAmple = 2;
/// In feeds: how fast a supplier can be counted on to send.
constexpr double kTrialPace = 5;
/// By then a backup has been asked, and has shown whose the limit is, if there is any to ask.
constexpr Duration kLongestDoubt = 1500ms;

double need_of(const Taker* taker) {
  return taker->appetite.feed_bps > 0 ? wire_bps(taker->appetite.feed_bps) : 0;
}

double need_of(std::span<Taker* const> takers, auto counts) {
  double bps = 0;
  for (const Taker* taker : takers) bps += counts(*taker) ? need_of(taker) : 0;
  return bps;
}

bool runs(const Taker& taker) { return !taker.ration.gives_way; }

bool runs_on(LineIndex line, const Taker& taker) {
  return runs(taker) && taker.appetite.uses[line] && taker.weight > 0;
}

double weight_of(std::span<Taker* const> takers, auto counts) {
  double weight = 0;
  for (const Taker* taker : takers) weight += counts(*taker) ? taker->weight : 0;
  return weight;
}

/// A rate that a feed merely could return to is given only the room that no flowing feed needs.
void keep_room_for_returns(std::span<Taker* const> takers, double bps) {
  double return_bps = 0;
  for (const Taker* taker : takers) return_bps += runs(*taker) ? taker->appetite.return_bps : 0;
  if (return_bps == 0) return;
  const double part = std::clamp(((bps / kAmple) - need_of(takers, runs)) / return_bps, 0.0, 1.0);
  for (Taker* taker : takers) taker->weight += part * taker->appetite.return_bps;
}

/// A feed that is not among those that weigh `all` is told what it would get by joining them. One
/// whose input has yet to start is taken for as large as they are together.
std::optional<double> part_of(double bps, const Taker& taker, double all, bool is_among) {
  if (std::isinf(bps)) return std::nullopt;
  if (taker.weight == 0) return all > 0 ? bps / 2 : bps;
  return bps * taker.weight / (all + (is_among ? 0 : taker.weight));
}

/// At its own part of a line, a thin feed's keyframe can take longer than the latency leaves. So on
/// an ample line it may come as fast as an equal part. That is beyond the budget, but only for the
/// few bytes that a thin feed can be behind.
void allow_keyframes(LineIndex line, std::span<Taker* const> takers, double bps) {
  const bool do_all_run = std::ranges::all_of(takers, [](const Taker* one) { return runs(*one); });
  if (!do_all_run || bps < kAmple * need_of(takers, runs)) return;
  for (Taker* taker : takers) {
    Ration::Line& share = taker->ration.lines.at(line);
    if (!share.is_crowded && !share.is_choppy && !std::isinf(bps))
      share.keyframe_bps = bps / static_cast<double>(takers.size());
  }
}

}  // namespace

void Downlinks::share(LocalTime now, std::span<Taker* const> takers,
                      std::span<const LineSettings> lines, std::optional<double> host_bps) {
  std::bitset<kMaxLines> reached;
  for (const Taker* taker : takers) reached |= taker->appetite.reaches | taker->appetite.uses;
  std::array<Budget, kMaxLines> budgets;
  Budget all = reached.any() ? Budget{0, 0} : Budget{};
  double other_bps = 0;
  bool overflows = false;
  for (LineIndex line = 0; line < static_cast<LineIndex>(lines.size()); ++line) {
    const Budget measured = measure(now, line, takers);
    const Budget stated = stated_budget(lines[line].downlink_bps, meters_[line].other_bps());
    budgets.at(line) = std::ranges::min(stated, measured, {}, &Budget::bps);
    other_bps += meters_[line].other_bps();
    if (!reached[line]) continue;
    all.line_bps += budgets.at(line).line_bps;
    all.bps += budgets.at(line).bps;
    overflows |= meters_[line].overflows(now);
  }
  const Budget host = stated_budget(host_bps, other_bps);
  admit(now, takers, std::ranges::min(all, host, {}, &Budget::bps), overflows);
  keep_room_for_returns(takers, std::min(all.bps, host.bps));

  is_starved_ = all.bps < kLeastToStay * need_of(takers, runs);
  const double weight = weight_of(takers, runs);
  for (Taker* taker : takers)
    taker->ration.host_bps = part_of(host.bps, *taker, weight, runs(*taker));
  for (LineIndex line = 0; line < static_cast<LineIndex>(lines.size()); ++line) {
    budgets.at(line).is_measured &= budgets.at(line).bps < host.bps;
    share_line(now, line, takers, budgets.at(line));
    if (!overflows) allow_keyframes(line, takers, std::min(budgets.at(line).bps, host.bps));
  }
}

Downlinks::Budget Downlinks::stated_budget(std::optional<double> bps, double other_bps) {
  return bps ? Budget{*bps, std::max(*bps / 2, (0.99 * *bps) - other_bps)} : Budget{};
}

Downlinks::Budget Downlinks::measure(LocalTime now, LineIndex line,
                                     std::span<Taker* const> takers) {
  LineMeter& meter = meters_[line];
  const double all_bps = need_of(takers, [](const Taker& /*taker*/) { return true; });
  const bool is_pressed = std::ranges::any_of(
      takers, [](const Taker* taker) { return runs(*taker) && taker->appetite.is_pressed; });
  // A trial must not hold up a feed that can still catch up.
  const bool must_wait = is_pressed && now < calm_at_ + kLongestDoubt;
  if (!is_pressed) calm_at_ = now;
  const double short_bps = is_starved_ ? all_bps
                           : must_wait ? 0
                                       : need_of(takers, std::not_fn(runs));
  meter.advance(now, {all_bps, kTrialPace * short_bps, is_starved_});

  const std::optional<LineMeter::Limit>& limit = meter.limit();
  const bool is_short = limit && meter.budget_bps() < kLeastToCarry * all_bps;
  const bool has_choice = std::ranges::any_of(
      takers, [&](const Taker* taker) { return taker->appetite.has_choice[line]; });
  const bool may_be_servers =
      limit && limit->only_path && has_choice && (is_short || limit->is_rough);
  doubted_since_[line] = may_be_servers ? std::min(doubted_since_[line], now) : kNever;
  const bool is_in_doubt =
      (is_short && !limit->was_full) ||
      (may_be_servers && (limit->is_rough || now < doubted_since_[line] + kLongestDoubt));
  return limit && !is_in_doubt ? Budget{limit->bps, meter.budget_bps(), true} : Budget{};
}

void Downlinks::admit(LocalTime now, std::span<Taker* const> takers, const Budget& all,
                      bool overflows) {
  double feeds_bps = 0;
  double need_bps = 0;
  double left_bps = all.bps;
  bool is_pressed = overflows;
  for (Taker* taker : takers) {
    const Appetite& appetite = taker->appetite;
    const bool ran = runs(*taker);
    taker->lasting_bps.add(now, appetite.feed_bps);
    const double own_bps =
        is_pressed || appetite.is_pressed ? appetite.feed_bps : *taker->lasting_bps.get(now);
    const double with_it = need_bps + (own_bps > 0 ? wire_bps(own_bps) : 0);
    const bool fits = need_bps == 0 || own_bps == 0 ||
                      all.line_bps >= kFits * (feeds_bps + own_bps - appetite.seals_bps);
    const bool just_fits = ran ? all.bps >= kLeastToStay * with_it && !appetite.is_pressed
                               : all.bps >= kLeastToReturn * with_it && !taker->rest.holds(now);
    taker->ration.gives_way = !fits && (!just_fits || is_pressed);
    if (taker->ration.gives_way) {
      taker->weight = need_of(taker);
      if (ran) taker->rest.start(now, 4s);
      continue;
    }
    taker->weight = std::clamp(left_bps / kLeastToCarry, need_of(taker) / 100, need_of(taker));
    left_bps -= kLeastToCarry * taker->weight;
    feeds_bps += own_bps - appetite.seals_bps;
    need_bps = with_it;
    is_pressed |= ran && appetite.is_pressed;
  }
}

void Downlinks::share_line(LocalTime now, LineIndex line, std::span<Taker* const> takers,
                           const Budget& budget) const {
  const LineMeter& meter = meters_[line];
  const std::optional<LineMeter::Limit>& limit = meter.limit();
  const double weight = weight_of(takers, std::bind_front(runs_on, line));
  const auto is_tried = [&](const Taker& taker) { return is_starved_ || !runs(taker); };
  const double tried_bps = need_of(takers, is_tried);
  const bool is_in_doubt = limit && meter.budget_bps() < budget.bps;
  for (Taker* taker : takers) {
    const double need_bps = need_of(taker);
    Ration::Line& share = taker->ration.lines.at(line);
    share = {.bps = part_of(budget.bps, *taker, weight, runs_on(line, *taker)),
             .is_measured = budget.is_measured || is_in_doubt,
             .is_crowded = meter.is_crowded(),
             .is_choppy = meter.is_choppy(),
             .overflows = budget.is_measured && meter.overflows(now) && !meter.is_crowded() &&
                          !meter.is_choppy(),
             .is_clogged = is_starved_ && meter.other_bps() > budget.line_bps / 4};
    if (budget.is_measured) {
      // A supplier that is given less than its feed needs would leave pictures out.
      const double least_bps = is_starved_ ? 0 : std::min(*share.bps, kLeastToKeep * need_bps);
      share.bps = std::max(least_bps, *share.bps * (1 - meter.part_to_spare()));
    }
    if (budget.is_measured && is_tried(*taker) && need_bps > 0) {
      share.trial_bps = meter.trial_bps(now) * need_bps / tried_bps;
    }
    if (doubted_since_[line] != kNever && share.bps)
      share.path_bps = {*limit->only_path, *share.bps};
  }
  if (is_in_doubt) share_in_doubt(line, takers);
}

void Downlinks::share_in_doubt(LineIndex line, std::span<Taker* const> takers) const {
  const LineMeter::Limit& limit = *meters_[line].limit();
  const double bps = meters_[line].budget_bps();
  const double weight = weight_of(takers, std::bind_front(runs_on, line));
  double left_bps = bps;
  bool is_first = true;
  for (Taker* taker : takers) {
    Ration::Line& share = taker->ration.lines.at(line);
    if (doubted_since_[line] == kNever) {
      // Until the line has been full, each feed may take all of it, and so prove it wider.
      share.bps = tighter(share.bps, bps);
      continue;
    }
    // That path goes to the first feeds. The rest look to other servers for no more than they need,
    // in case it is the line after all.
    const double fair_bps = *part_of(bps, *taker, weight, runs_on(line, *taker));
    const double path_bps = std::min(left_bps, std::max(fair_bps, kLeastToCarry * need_of(taker)));
    share.path_bps = {*limit.only_path, limit.was_full ? path_bps : bps};
    if (!runs_on(line, *taker)) continue;
    left_bps -= path_bps;
    if (!std::exchange(is_first, false)) share.bps = tighter(share.bps, kFits * need_of(taker));
  }
}

}  // namespace lockstep
