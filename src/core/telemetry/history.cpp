#include "core/telemetry/history.h"

#include <algorithm>
#include <ranges>

namespace lockstep {
namespace {

/// Gaps of one cause that are closer than this look like one to a viewer.
constexpr Duration kOneGap = 500ms;
/// An edge runs dry a latency after it is cut off, and may play again before it is next heard. One
/// that was frozen dates its stall by its last frame, just before the source missed it.
constexpr Duration kOneOutage = 2s;

}  // namespace

const Episode* History::find(std::string_view kind) const {
  for (const auto& episode : std::views::reverse(*episodes_)) {
    if (episode->entry.kind == kind) return episode.get();
  }
  return nullptr;
}

void History::replace(const Episode* old, Episode fresh) {
  List list = *episodes_;
  *std::ranges::find(list, old, &List::value_type::get) =
      std::make_shared<const Episode>(std::move(fresh));
  episodes_ = std::make_shared<const List>(std::move(list));
}

void History::end(std::string_view kind, UtcTime date) {
  const Episode* open = find(kind);
  if (open == nullptr || !open->ongoing) return;
  Episode ended{open->entry};
  ended.entry.to = std::max(date, ended.entry.from);
  replace(open, std::move(ended));
}

void History::add(const Entry& entry, size_t limit) {
  // Until a node knows the date, it cannot place anything.
  if (entry.from <= UtcTime{}) return;
  if (entry.kind == "resume") return end(kStallEpisode, entry.from);

  const Episode* last = is_outage(entry) || entry.kind == kGapEntry ? find(entry.kind) : nullptr;
  if (last != nullptr && last->ongoing) {
    // A stall whose cause is renamed is the same outage, unless the feed goes off air or back on.
    if (last->entry.severity == entry.severity) return;
    end(entry.kind, entry.from);
  } else if (last != nullptr && !is_outage(entry) && last->entry.subject == entry.subject &&
             entry.from >= last->entry.from && entry.from < last->entry.to + kOneGap) {
    Episode longer = *last;
    longer.entry.to = std::max(longer.entry.to, entry.to);
    longer.entry.frames += entry.frames;
    return replace(last, std::move(longer));
  }
  if (is_outage(entry) && entry.severity != Severity::kInfo) {
    const Episode* other = find(entry.kind == kStallEpisode ? kSilentEpisode : kStallEpisode);
    const bool counted = other != nullptr && other->entry.severity != Severity::kInfo &&
                         (other->ongoing || (entry.kind == kStallEpisode &&
                                             entry.from > other->entry.from - kOneOutage &&
                                             entry.from < other->entry.to + kOneOutage));
    outages_ += counted ? 0 : 1;
  }
  const size_t kept = std::min(episodes_->size(), limit - 1);
  List list(episodes_->end() - static_cast<std::ptrdiff_t>(kept), episodes_->end());
  list.push_back(std::make_shared<const Episode>(Episode{entry, is_outage(entry)}));
  episodes_ = std::make_shared<const List>(std::move(list));
}

}  // namespace lockstep
