#include "core/ledger/ledger.h"

#include <algorithm>

namespace lockstep {
namespace {

/// Stamps step back by less in a stream of B-frames without a DTS, and run ahead of the time that
/// passes by less when an encoder starts.
constexpr Duration kMostBack = kLongestUsualPause;
constexpr Duration kMostAhead = 1s;

}  // namespace

Ledger::Iterator Ledger::from(Number number) const {
  return std::ranges::lower_bound(entries_, number, {}, &Entry::number);
}

const Ledger::Entry* Ledger::find(Number number) const {
  const auto found = from(number);
  return found != entries_.end() && found->number == number ? &*found : nullptr;
}

void Ledger::add(const Picture& picture) {
  const auto at = from(picture.number);
  const auto index = static_cast<size_t>(at - entries_.begin());
  if (at != entries_.end() && at->number == picture.number) {
    heads_.erase({at->id.head, at->number});
    static_cast<Picture&>(entries_[index]) = picture;
  } else {
    entries_.insert(at, Entry{picture});
    relate(index);
  }
  if (index > 0) relate(index);
  if (index + 1 < entries_.size()) relate(index + 1);
  if (picture.id.has_content) {
    const auto added = heads_.emplace(picture.id.head, picture.number).first;
    entries_[index].recurs = added != heads_.begin() && std::prev(added)->first == picture.id.head;
  }

  while (entries_.size() > kMostEntries ||
         entries_.front().time < entries_.back().time - (2 * kMemory)) {
    heads_.erase({entries_.front().id.head, entries_.front().number});
    entries_.pop_front();
  }
}

void Ledger::forget_from(Number first) {
  for (; !entries_.empty() && entries_.back().number >= first; entries_.pop_back())
    heads_.erase({entries_.back().id.head, entries_.back().number});
}

void Ledger::relate(size_t index) {
  Entry& entry = entries_[index];
  entry.clock = entry.id.stamp;
  if (index == 0) {
    entry.is_seam = true;
    entry.hole = kMostLag;
    return;
  }
  const Entry& before = entries_[index - 1];
  const Duration elapsed = std::max<Duration>(entry.time - before.time, 0s);
  if (!entry.clock && before.clock && !entry.has_new_sender())
    entry.clock = (*before.clock + (elapsed / 1us * 27)) % ts::kTickWrap;
  entry.step.reset();
  if (entry.clock && before.clock)
    entry.step = ts::to_duration(ts::ticks_between(*before.clock, *entry.clock));
  const Duration step = entry.step.value_or(elapsed);
  entry.is_seam = step < -kMostBack || step > elapsed + kMostAhead;

  if (entry.link == Link::kFollows && entry.number == before.number + 1) {
    // Raw UDP can lose whole pictures and leave no sign but a longer step.
    const bool skips = entry.id.stamp && before.id.stamp && !entry.is_seam && before.step &&
                       step > std::chrono::abs(*before.step) * 3 / 2;
    entry.hole = skips ? step : 0s;
  } else if (entry.is_seam || !entry.id.stamp || !before.id.stamp) {
    // Arrivals cannot measure it, since a queue may have drained meanwhile.
    entry.hole = kMostLag;
  } else {
    entry.hole = std::clamp<Duration>(std::max(step, elapsed), 1ms, kMostLag);
  }
}

}  // namespace lockstep
