// Sets of times. The account is written in their algebra: what was owed, less what was played.
#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "core/base/time.h"

namespace lockstep {

/// From `from` until just before `to`.
struct Span {
  UtcTime from;
  UtcTime to;

  [[nodiscard]] Duration length() const { return to - from; }
  /// Stops at the ends of kAllTime, so that no step that a node has claimed can overflow a sum.
  [[nodiscard]] Span moved(Duration step) const {
    const auto move = [step](UtcTime time) {
      return time + std::clamp<Duration>(step, UtcTime{} - time, UtcTime{3 * kForever} - time);
    };
    return {move(from), move(to)};
  }

  auto operator<=>(const Span&) const = default;
  static auto fields(auto& self) { return std::tie(self.from, self.to); }
};

/// Every date that an entry can bear.
inline constexpr Span kAllTime{UtcTime{}, UtcTime{3 * kForever}};

/// Its spans are in order, apart, and not empty.
class Spans {
 public:
  Spans() = default;
  // NOLINTNEXTLINE(*-explicit-con*): a span is a set of times.
  Spans(const Span& span) { append(span); }
  /// Spans with no more than `sliver` between them become one.
  explicit Spans(std::vector<Span> spans, Duration sliver = {}) {
    std::ranges::sort(spans);
    for (const Span& span : spans) append(span, sliver);
  }

  [[nodiscard]] auto begin() const { return spans_.begin(); }
  [[nodiscard]] auto end() const { return spans_.end(); }
  [[nodiscard]] bool empty() const { return spans_.empty(); }
  /// The first span that ends after `time`.
  [[nodiscard]] auto after(UtcTime time) const {
    return std::ranges::upper_bound(spans_, time, {}, &Span::to);
  }
  [[nodiscard]] bool meets(const Span& span) const {
    const auto next = after(span.from);
    return next != end() && next->from < span.to;
  }
  /// From the first moment to the last.
  [[nodiscard]] Span hull() const {
    return empty() ? Span{} : Span{spans_.front().from, spans_.back().to};
  }
  [[nodiscard]] Duration total() const {
    Duration total{};
    for (const Span& span : spans_) total += span.length();
    return total;
  }

  /// With the holes of up to `sliver` filled in.
  [[nodiscard]] Spans closed(Duration sliver) const { return Spans(spans_, sliver); }
  [[nodiscard]] Spans where(const auto& test) const {
    Spans some;
    std::ranges::copy_if(spans_, std::back_inserter(some.spans_), test);
    return some;
  }
  [[nodiscard]] Spans longer_than(Duration length) const {
    return where([length](const Span& span) { return span.length() > length; });
  }

  bool operator==(const Spans&) const = default;
  friend Spans operator|(const Spans& one, const Spans& other);
  friend Spans operator&(const Spans& one, const Spans& other);
  friend Spans operator-(const Spans& one, const Spans& other);

 private:
  void append(const Span& span, Duration sliver = {}) {
    if (span.to <= span.from) return;
    if (empty() || span.from > spans_.back().to + sliver) spans_.push_back(span);
    spans_.back().to = std::max(spans_.back().to, span.to);
  }

  std::vector<Span> spans_;
};

inline Spans operator|(const Spans& one, const Spans& other) {
  std::vector<Span> both;
  std::ranges::merge(one, other, std::back_inserter(both));
  Spans all;
  for (const Span& span : both) all.append(span);
  return all;
}

inline Spans operator&(const Spans& one, const Spans& other) {
  Spans shared;
  for (const Span& span : one) {
    for (auto at = other.after(span.from); at != other.end() && at->from < span.to; ++at)
      shared.append({std::max(span.from, at->from), std::min(span.to, at->to)});
  }
  return shared;
}

inline Spans operator-(const Spans& one, const Spans& other) {
  Spans rest;
  for (const Span& span : one) {
    UtcTime reached = span.from;
    for (auto at = other.after(span.from); at != other.end() && at->from < span.to; ++at) {
      rest.append({reached, at->from});
      reached = at->to;
    }
    rest.append({reached, span.to});
  }
  return rest;
}

}  // namespace lockstep
