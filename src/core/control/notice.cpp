#include "core/control/notice.h"

#include <ranges>
#include <utility>

#include "core/control/fact_keys.h"
#include "core/log/entry.h"

namespace lockstep {
namespace {

/// A plan with a part for each of 1,000 hosts takes 4.8 s to reach them all.
constexpr Duration kNoticeOfPlan = 5s;

bool is_part(const Edit& edit) {
  const std::string_view host = fact::word(edit.key, 1);
  return edit.key == fact::part(host, false) || edit.key == fact::part(host, true);
}

/// A wrong date can shorten the notice, but not lengthen it.
LocalTime end_of_notice(LocalTime now, UtcTime date, const SignedEntry& entry) {
  const Change change = unpack<Change>(entry.change).value_or(Change{});
  const Duration notice = std::ranges::any_of(change.edits, is_part) ? kNoticeOfPlan : kNotice;
  return now + (std::clamp(change.date, date - notice, date) + notice - date);
}

}  // namespace

void Notices::note_log(LocalTime now, UtcTime date, std::span<const SignedEntry> log) {
  const std::map<LogRank, LocalTime> known = std::exchange(binds_from_, {});
  LocalTime from = kNever;
  for (const SignedEntry& entry : std::views::reverse(log)) {
    const LogRank rank = entry.read_header().place.rank();
    const auto its = known.find(rank);
    from = std::min(from, its != known.end() ? its->second : end_of_notice(now, date, entry));
    binds_from_[rank] = from > now ? from : kLongAgo;
    if (from <= now) break;
  }
}

LogRank Notices::binding(LocalTime captured) const {
  for (const auto& [rank, from] : std::views::reverse(binds_from_)) {
    if (from <= captured) return rank;
  }
  return {};
}

}  // namespace lockstep
