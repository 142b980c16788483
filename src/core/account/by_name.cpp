#include "core/account/by_name.h"

#include "core/base/taker_name.h"

namespace lockstep {
namespace {

/// A report reads no further back, and adjoining spans must add up.
constexpr Duration kRememberedFor = 24h;
/// A right begins so long before its match, for the host to join.
constexpr Duration kJoinsWithin = 5s;

}  // namespace

Spans wanted_by_name(const std::string& name, const HostRecord& host, const Axis& axis,
                     const Entitlement& entitlement) {
  if (host.by_name.empty()) return {};
  const Spans taken = axis.place(host.by_name);
  const Spans otherwise =
      is_taker(name) ? Spans() : (axis.place(host.not_by_name) - taken).longer_than(kSliver);
  const Spans owed = kAllTime - entitlement.excused - entitlement.away;
  const Spans rights = owed - otherwise;
  std::vector<Span> wanted;
  for (const Span& span : taken& rights) {
    const Span right = *rights.after(span.from);
    // An edge that comes late was to have had the outputs that it starts with.
    const bool came_late = !is_taker(name) && right.from == owed.after(span.from)->from &&
                           taken.after(right.from)->from > right.from + kJoinsWithin;
    wanted.push_back({came_late ? std::max(right.from, span.from - kRememberedFor) : span.from,
                      std::min(right.to, span.moved(kRememberedFor).to)});
  }
  return Spans(std::move(wanted));
}

void miss_standby(Coverage& frames, const Spans& wanted) {
  if (wanted.empty()) return;
  for (Run& run : std::exchange(frames.played, {})) {
    if (run.cause != kStandingBy) {
      frames.played.push_back(std::move(run));
      continue;
    }
    std::ranges::move(outside({run}, wanted), std::back_inserter(frames.played));
    for (Run& gap : outside({run}, run.span - wanted)) {
      gap.is_missed = true;
      gap.cause = kNoOutputTookIt;
      gap.spoiled = gap.span.length();
      frames.gaps.push_back(std::move(gap));
    }
  }
  sort_by_time(frames.gaps);
}

}  // namespace lockstep
