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
constexpr std::string_view kResume = "resume";
constexpr size_t kMostTurns = 32;

bool is_turn(const Entry& entry) {
  return entry.kind == kResume || (entry.kind == kStallEpisode && entry.to == entry.from);
}

/// The newest of this kind, or null.
auto* newest(auto& list, std::string_view kind) {
  const auto found = std::find_if(list.rbegin(), list.rend(),
                                  [kind](const auto& one) { return one->entry.kind == kind; });
  return found != list.rend() ? &*found : nullptr;
}

void end_in(std::vector<std::shared_ptr<const Episode>>& list, std::string_view kind,
            UtcTime date) {
  auto* open = newest(list, kind);
  if (open == nullptr || !(*open)->ongoing) return;
  Episode ended{(*open)->entry};
  ended.entry.to = std::max(date, ended.entry.from);
  *open = std::make_shared<const Episode>(std::move(ended));
}

/// The account tells of these, piece by piece.
bool comes_in_pieces(const Entry& entry) {
  return entry.kind == kGapEntry || entry.kind == kUnrecordedEpisode || entry.kind == kDarkEpisode;
}

bool is_one_outage(const Episode& other, const Entry& entry) {
  return other.entry.severity != Severity::kInfo &&
         (other.ongoing ||
          (entry.kind == kStallEpisode && entry.from > other.entry.from - kOneOutage &&
           entry.from < other.entry.to + kOneOutage));
}

}  // namespace

void keep_weightiest(std::vector<std::shared_ptr<const Episode>>& episodes, size_t limit) {
  // The newest few stay whatever they weigh, or a full list would never show a small gap again.
  const auto newest_few = static_cast<std::ptrdiff_t>(limit / 4);
  for (int weight = 0; episodes.size() > limit; ++weight) {
    size_t excess = episodes.size() - limit;
    const auto old_end = episodes.end() - newest_few;
    const auto kept_end = std::remove_if(episodes.begin(), old_end, [&](const auto& episode) {
      const bool goes = excess > 0 && episode->weight() == weight;
      excess -= goes ? 1 : 0;
      return goes;
    });
    episodes.erase(kept_end, old_end);
  }
}

bool History::is_ongoing(std::string_view kind) const {
  const auto* found = newest(*episodes_, kind);
  return found != nullptr && (*found)->ongoing;
}

void History::end(std::string_view kind, UtcTime date) {
  if (kind == kStallEpisode && !turns_->empty()) {
    if (date <= UtcTime{}) return;
    // Once the date has gone back, it says nothing of which came first.
    if (date < turns_->back().told->entry.from) {
      turns_ = kNoTurns;
    } else if (is_ongoing(kind)) {
      return add({std::string(kResume), date, date}, SIZE_MAX);
    }
  }
  if (!is_ongoing(kind)) return;
  List list = *episodes_;
  end_in(list, kind, date);
  episodes_ = std::make_shared<const List>(std::move(list));
}

void History::add_all(std::span<const Entry> entries, size_t limit) {
  if (entries.empty()) return;
  List list = *episodes_;
  for (const Entry& entry : entries) {
    // Until a node knows the date, it cannot place anything.
    if (entry.from > UtcTime{}) is_turn(entry) ? add_turn(list, entry) : add_to(list, entry);
  }
  keep_weightiest(list, limit);
  episodes_ = std::make_shared<const List>(std::move(list));
}

void History::add_turn(List& list, const Entry& entry) {
  const auto date_of = [](const Turn& turn) { return turn.told->entry.from; };
  Turns turns = *turns_;
  auto next = turns.insert(std::ranges::upper_bound(turns, entry.from, {}, date_of),
                           {std::make_shared<const Episode>(entry)});
  if (std::next(next) != turns.end()) {
    const UtcTime first = date_of(turns.front());
    std::erase_if(list, [first](const auto& episode) {
      return episode->entry.kind == kStallEpisode && episode->entry.from >= first;
    });
    outages_ -= std::ranges::count_if(turns, &Turn::began_outage);
    next = turns.begin();
  }
  for (; next != turns.end(); ++next) {
    const std::uint32_t before = outages_;
    add_to(list, next->told->entry);
    next->began_outage = outages_ > before;
  }
  // Whole stalls are forgotten, so that the first turn that is kept begins one.
  if (turns.size() > kMostTurns) {
    const auto end = std::ranges::find(
        turns, kResume, [](const Turn& turn) -> std::string_view { return turn.told->entry.kind; });
    end != turns.end() ? turns.erase(turns.begin(), end + 1) : turns.erase(turns.begin() + 1);
  }
  turns_ = std::make_shared<const Turns>(std::move(turns));
}

void History::add_to(List& list, const Entry& entry) {
  if (entry.kind == kResume) return end_in(list, kStallEpisode, entry.from);
  // A host that is refused calls again every few seconds, for as long as it runs.
  const auto is_told = [&](const auto& earlier) { return earlier->entry.message == entry.message; };
  if (entry.kind == "peer_refused" && std::ranges::any_of(list, is_told)) return;

  const bool goes_on = is_outage(entry) && entry.to == entry.from;
  auto* last = is_outage(entry) || comes_in_pieces(entry) ? newest(list, entry.kind) : nullptr;
  if (last != nullptr && (*last)->ongoing) {
    // A stall whose cause is renamed is the same outage, unless the feed goes off air or back on.
    if ((*last)->entry.severity == entry.severity) return;
    end_in(list, entry.kind, entry.from);
  } else if (last != nullptr && comes_in_pieces(entry) && (*last)->entry.subject == entry.subject &&
             (goes_on || entry.from >= (*last)->entry.from) &&
             entry.from < (*last)->entry.to + kOneGap) {
    Episode longer{(*last)->entry, goes_on};
    longer.entry.to = std::max(longer.entry.to, entry.to);
    longer.entry.frames += entry.frames;
    *last = std::make_shared<const Episode>(std::move(longer));
    return;
  }
  if (is_outage(entry) && entry.severity != Severity::kInfo) {
    const auto* other = newest(list, entry.kind == kStallEpisode ? kSilentEpisode : kStallEpisode);
    outages_ += other != nullptr && is_one_outage(**other, entry) ? 0 : 1;
  }
  list.push_back(std::make_shared<const Episode>(Episode{entry, goes_on}));
}

}  // namespace lockstep
