#include "core/ledger/ledger.h"

#include <algorithm>

#include "core/base/invariant.h"

namespace lockstep {
namespace {

/// Where B-frames have no DTS, the stamps step back by less, or into the step that led to them.
/// When an encoder starts, they run ahead of the time that passes by less.
constexpr Duration kMostBack = kLongestUsualPause;
constexpr Duration kMostAhead = 1s;
/// A longer silence, where stamps do not bridge it, may hide pictures or a restart.
constexpr Duration kLongestJitter = 200ms;

}  // namespace

std::optional<Ledger::Number> Ledger::list_head(const Picture& picture) {
  const Head head{picture.id.head, picture.number};
  Bucket& bucket = heads_[head.first % kBuckets];
  auto at = std::ranges::lower_bound(bucket, head);
  if (at == bucket.end() || *at != head) at = bucket.insert(at, head);
  if (at == bucket.begin() || std::prev(at)->first != head.first) return std::nullopt;
  return std::prev(at)->second;
}

void Ledger::unlist_head(const Picture& picture) {
  Bucket& bucket = heads_[picture.id.head % kBuckets];
  std::erase(bucket, Head{picture.id.head, picture.number});
  // A still without stamps fills one bucket, and the next still another.
  if (bucket.capacity() > 4 * (bucket.size() + 16)) bucket.shrink_to_fit();
}

Ledger::Iterator Ledger::from(Number number) const {
  if (entries_.empty() || number > entries_.back().number) return entries_.end();
  // Mostly no number is left out.
  if (const Number back = entries_.back().number - number;
      back < entries_.size() && entries_[entries_.size() - 1 - back].number == number)
    return entries_.end() - 1 - static_cast<std::ptrdiff_t>(back);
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
    if (at->id.head != picture.id.head || !picture.id.has_content) unlist_head(*at);
    static_cast<Picture&>(entries_[index]) = picture;
  } else {
    entries_.insert(at, Entry{picture});
    if (index == 0) relate(index);
  }
  if (index > 0) relate(index);
  if (index + 1 < entries_.size()) relate(index + 1);
  if (picture.id.has_content) {
    const std::optional<Number> last = list_head(picture);
    ENSURE_IN_TESTS(!last || (find(*last) != nullptr && find(*last)->id.head == picture.id.head),
                    "each listed head is that of an entry");
    Entry& entry = entries_[index];
    entry.recurs = last.has_value();
    // However short a clip is, each round opens as the last one did.
    entry.is_seam |= last && from(*last)->is_seam && entry.step.value_or(0s) < 0s;
  }

  while (entries_.size() > kMostEntries ||
         entries_.front().time < entries_.back().time - (2 * kMemory)) {
    unlist_head(entries_.front());
    entries_.pop_front();
  }
  ENSURE_IN_TESTS(!entries_.empty(), "the newest entry never grows old");
}

void Ledger::forget_from(Number first) {
  for (; !entries_.empty() && entries_.back().number >= first; entries_.pop_back())
    unlist_head(entries_.back());
}

void Ledger::relate(size_t index) {
  Entry& entry = entries_[index];
  entry.clock = entry.id.stamp ? entry.id.stamp : entry.near_stamp;
  if (index == 0) {
    entry.is_seam = entry.follows_hole = true;
    return;
  }
  const Entry& before = entries_[index - 1];
  ENSURE_IN_TESTS(before.number < entry.number, "entries are in the order of their numbers");
  const Duration elapsed = std::max<Duration>(entry.time - before.time, 0s);
  entry.guessed = {};
  if (!entry.clock && before.clock) {
    entry.clock = (*before.clock + (elapsed / 1us * 27)) % ts::kTickWrap;
    entry.guessed = before.guessed + elapsed;
  }
  entry.step.reset();
  if (entry.clock && before.clock)
    entry.step = ts::to_duration(ts::ticks_between(*before.clock, *entry.clock));
  const Duration step = entry.step.value_or(elapsed);
  // Time that passed in a stall is no step of the stamps.
  const bool goes_back =
      step + before.guessed < -kMostBack && (-step >= before.step || -step >= kMostAhead);
  entry.is_seam = goes_back || step > elapsed + kMostAhead;

  // Raw UDP and gateways can lose whole pictures, and leave no sign but a longer step or a silence.
  const Duration longest = std::chrono::abs(before.step.value_or(0s)) * 3 / 2;
  const bool is_measured = !entry.is_seam && entry.id.stamp && before.id.stamp;
  entry.follows_hole =
      entry.follows_loss || entry.number != before.number + 1 ||
      (is_measured ? before.step && step > longest : elapsed > std::max(longest, kLongestJitter));
}

}  // namespace lockstep
