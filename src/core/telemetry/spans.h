// Sets of times, for sums such as what was on air, less what is accounted for.
#pragma once

#include <algorithm>
#include <vector>

#include "core/base/time.h"

namespace lockstep {

struct Span {
  UtcTime from;
  UtcTime to;

  auto operator<=>(const Span&) const = default;
};

/// In order and apart. Spans with no more than `seam` between them become one.
inline std::vector<Span> joined(std::vector<Span> spans, Duration seam) {
  std::ranges::sort(spans);
  std::vector<Span> result;
  for (const Span& span : spans) {
    if (result.empty() || span.from > result.back().to + seam) result.push_back(span);
    result.back().to = std::max(result.back().to, span.to);
  }
  return result;
}

/// The parts of `span` that `covered` lacks, which is in order and apart.
inline std::vector<Span> uncovered(const Span& span, const std::vector<Span>& covered) {
  std::vector<Span> rest;
  UtcTime reached = span.from;
  auto piece = std::ranges::upper_bound(covered, span.from, {}, &Span::to);
  for (; piece != covered.end() && piece->from < span.to; ++piece) {
    if (piece->from > reached) rest.push_back({reached, piece->from});
    reached = piece->to;
  }
  if (span.to > reached) rest.push_back({reached, span.to});
  return rest;
}

inline std::vector<Span> uncovered(const std::vector<Span>& spans,
                                   const std::vector<Span>& covered) {
  std::vector<Span> rest;
  for (const Span& span : spans)
    std::ranges::copy(uncovered(span, covered), std::back_inserter(rest));
  return rest;
}

/// The parts of `spans` that lie in `others`, which are in order and apart.
inline std::vector<Span> shared_with(const std::vector<Span>& spans,
                                     const std::vector<Span>& others) {
  return uncovered(spans, joined(uncovered(spans, others), 0s));
}

/// Every date that an entry can bear.
inline constexpr Span kAllTime{UtcTime{}, UtcTime{3 * kForever}};

}  // namespace lockstep
