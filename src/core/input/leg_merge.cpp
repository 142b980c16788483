#include "core/input/leg_merge.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/base/ensure.h"
#include "core/ts/aligner.h"

namespace lockstep::io {
namespace {

constexpr Duration kSilence = 300ms;
/// A leg that is further ahead or behind than this is not lined up.
constexpr Duration kMemory = 1s;
/// An earlier leg must have worked this long before a fallback gives way, which costs a picture.
constexpr Duration kSteadyFor = 2s;
constexpr size_t kMostRemembered = 32'768;
/// A stream's opening may be held up so long by another's end. Capture times are smoothed as much.
constexpr Duration kMostOverlap = 50ms;
/// How many datagrams a new leader may have lost at its very start.
constexpr std::int64_t kRoomBeforeFirst = 64;

}  // namespace

LegMerge::LegMerge(size_t legs) : legs_(legs), finders_(legs), trail_(legs) {
  ensure(legs >= 1 && legs <= kMostLegs, "an input has from one to four legs");
}

void LegMerge::add(LocalTime now, size_t index, Chunk chunk) {
  if (legs_.size() == 1) {
    ready_.push_back(std::move(chunk));
    return;
  }
  if (chunk.bytes.empty()) return;
  // What a dead leg has left would go out in one burst, when a slower one came to it.
  for (Leg& any : legs_) forget_waiting(any, chunk.arrived);
  Leg& leg = legs_[index];
  // Junk must not keep a working leg waiting.
  if (chunk.bytes[0] == ts::kSyncByte || ts::could_be_transport_stream(chunk.bytes))
    leg.heard = now;
  if (chunk.join != Join::kFollows) {
    const bool waits_whole = leg.offset || chunk.join == Join::kNewSender;
    leg = {.count = leg.count, .heard = leg.heard, .waits_whole = waits_whole};
  }
  leg.count += 1 + static_cast<std::int64_t>(chunk.lost);
  const size_t hash = ts::hash_of(chunk.bytes);
  const std::optional<Trail::Picture> picture = finders_[index].add(chunk);
  if (picture) leg.trails = trail_.follow(now, index, *picture);
  Datagram datagram{leg.count, hash, picture, std::move(chunk)};

  if (leg.offset && place(now, leg, datagram)) {
    line_up_others_at(now, hash, leg.count + *leg.offset);
    return;
  }
  if (std::exchange(leg.offset, std::nullopt)) leg.waits_whole = false;
  keep_waiting(now, leg, std::move(datagram));
  const bool has_passed = picture && leg.trails == true;
  if (has_passed) leg.trailed_at = now;
  // A leg that comes back with its own old pictures is a clip that starts again.
  if (const auto same = numbers_.find(hash);
      same != numbers_.end() && (has_passed || now < known_.at(same->second).since + kMemory))
    line_up(now, leg, leg.count, same->second);
}

bool LegMerge::place(LocalTime now, Leg& leg, Datagram& datagram) {
  const std::int64_t number = datagram.count + leg.offset.value();
  if (const auto known = known_.find(number); known != known_.end()) {
    leg.is_confirmed = known->second.hash == datagram.hash;
    leg.lag = now - known->second.since;
    for (Datagram& filler : std::exchange(leg.fillers, {})) {
      const std::int64_t place = filler.count + *leg.offset;
      if (leg.is_confirmed && place >= next_ && !known_.contains(place))
        hold(now, leg, place, std::move(filler));
    }
    return leg.is_confirmed;
  }
  if (number < next_) return !known_.empty() && number > known_.begin()->first;
  const bool fills_hole = held_.upper_bound(number) != held_.end();
  if (!fills_hole || !datagram.chunk.may_hide_loss) {
    leg.lag = {};
    hold(now, leg, number, std::move(datagram));
  } else if (leg.is_confirmed) {
    leg.fillers.push_back(std::move(datagram));
  }
  return true;
}

void LegMerge::hold(LocalTime now, const Leg& leg, std::int64_t number, Datagram datagram) {
  known_.emplace(number, Known{datagram.hash, now});
  if (datagram.picture) {
    numbers_[datagram.hash] = number;
    trail_.extend(now, &leg - legs_.data(), *datagram.picture);
  }
  // The stream had got this far when the next one came, so a repair does not move its times.
  LocalTime& arrived = datagram.chunk.arrived;
  if (const auto later = held_.upper_bound(number); later != held_.end()) {
    arrived = std::min(arrived, later->second.arrived);
  }
  held_.emplace(number, std::move(datagram.chunk));
}

void LegMerge::keep_waiting(LocalTime now, Leg& leg, Datagram datagram) {
  const LocalTime arrived = datagram.chunk.arrived;
  if (leg.waiting.empty() || arrived > leg.waiting.back().chunk.arrived + kSilence) {
    leg.waiting_since = now;
  }
  if (datagram.picture) leg.waiting_counts[datagram.hash] = datagram.count;
  leg.waiting.push_back(std::move(datagram));
}

void LegMerge::forget_waiting(Leg& leg, LocalTime newest) {
  while (!leg.waiting.empty() && (leg.waiting.size() > kMostRemembered ||
                                  leg.waiting.front().chunk.arrived < newest - kMemory)) {
    leg.waiting_counts.erase(leg.waiting.front().hash);
    leg.waiting.pop_front();
    leg.waits_whole = false;
  }
}

void LegMerge::line_up(LocalTime now, Leg& leg, std::int64_t count, std::int64_t number) {
  leg.offset = number - count;
  leg.is_confirmed = false;
  leg.fillers.clear();
  leg.waiting_counts.clear();
  // Before the anchor, legs may differ by a loss or by their datagrams' size. The anchor says
  // nothing of what lies beyond such a difference.
  const auto differs = [&](const Datagram& datagram) {
    const auto known = known_.find(datagram.count + number - count);
    return datagram.count < count && known != known_.end() && known->second.hash != datagram.hash;
  };
  leg.waiting.erase(leg.waiting.begin(),
                    std::ranges::find_if(std::views::reverse(leg.waiting), differs).base());
  for (Datagram& datagram : std::exchange(leg.waiting, {})) {
    // What is before the anchor may be too old. After it, the legs have parted again.
    if (leg.offset && (place(now, leg, datagram) || datagram.count < count)) continue;
    leg.offset.reset();
    leg.waits_whole = false;
    keep_waiting(now, leg, std::move(datagram));
  }
}

void LegMerge::line_up_others_at(LocalTime now, size_t hash, std::int64_t number) {
  for (Leg& leg : legs_) {
    if (const auto same = leg.waiting_counts.find(hash); same != leg.waiting_counts.end())
      line_up(now, leg, same->second, number);
  }
}

bool LegMerge::may_lead(LocalTime now, size_t index) const {
  const Leg& leg = legs_[index];
  if (leg.waiting.empty() || now >= leg.heard + kSilence) return false;
  // Only a picture shows where in the stream it is.
  return leg.trails ? !*leg.trails
                    : !trail_.is_ahead_of(index) || now >= leg.waiting_since + kSilence;
}

void LegMerge::choose_leader(LocalTime now) {
  for (size_t index = 0; index < legs_.size(); ++index) {
    const Leg& leg = legs_[index];
    if (!may_lead(now, index)) continue;
    // A fallback that stops with the others has nothing to add.
    const LocalTime goes_on_until = leg.waits_whole ? now : leg.heard;
    const auto first_working = std::ranges::find_if(legs_, [goes_on_until](const Leg& other) {
      return other.offset && other.lag < kMemory && goes_on_until < other.heard + kSilence;
    });
    const bool goes_before = index < static_cast<size_t>(first_working - legs_.begin());
    const bool is_steady = now >= std::max(leg.waiting_since, leg.trailed_at) + kSteadyFor;
    // A slow leg has come to where its stream ended, and a fallback has only filled the pause.
    const bool resumes = first_working != legs_.end() && goes_before &&
                         leg.trailed_at >= leg.waiting_since &&
                         trail_.has_caught_up_beside(index, first_working - legs_.begin());
    if (first_working == legs_.end() || (goes_before && is_steady) || resumes) {
      lead_with(now, index, resumes && !is_steady);
      return;
    }
  }
}

void LegMerge::lead_with(LocalTime now, size_t index, bool resumes) {
  while (!held_.empty()) release_first();
  Leg& leg = legs_[index];
  const Chunk& first = leg.waiting.front().chunk;
  first_join_ = {.join = first.join, .under_way = first.under_way};
  const bool is_stale =
      !trail_.shares_stream(index) && first.arrived + kMostOverlap < last_arrival_;
  const bool is_whole = leg.waits_whole && first.arrived > leg.trailed_at && !is_stale;
  if (!is_whole) {
    first_join_ = {.join = Join::kNewSender, .under_way = true};
    const auto has_passed = [&](const Datagram& datagram) {
      return datagram.chunk.arrived <= leg.trailed_at ||
             (resumes ? !datagram.picture : datagram.chunk.arrived < last_arrival_);
    };
    while (leg.waiting.size() > 1 && has_passed(leg.waiting.front())) leg.waiting.pop_front();
  }
  first_join_->leg_change = trail_.change_to(index);
  known_.clear();
  numbers_.clear();
  // What the others bring next does not follow what this one passes on.
  for (Leg& other : legs_) {
    if (std::exchange(other.offset, std::nullopt)) other.waits_whole = false;
  }
  // Where the time for its earlier datagrams has passed, it has passed for the others' copies too.
  line_up(now, leg, leg.waiting.front().count, next_ + (is_whole ? kRoomBeforeFirst : 0));
  // A copy, since the others may add to it.
  for (const auto& [hash, number] : std::unordered_map(numbers_))
    line_up_others_at(now, hash, number);
}

std::optional<Chunk> LegMerge::take(LocalTime now) {
  if (ready_.empty() && legs_.size() > 1) {
    choose_leader(now);
    while (!held_.empty() && !may_yet_fill(now, held_.begin()->first)) release_first();
    forget(now);
  }
  if (ready_.empty()) return std::nullopt;
  Chunk chunk = std::move(ready_.front());
  ready_.pop_front();
  return chunk;
}

// A silent leg is waited for too, since it may be back with the very packet.
bool LegMerge::may_yet_fill(LocalTime now, std::int64_t before) const {
  if (before == next_ || held_.size() > kMostRemembered) return false;
  return now < known_.at(before).since + kPatience &&
         std::ranges::any_of(
             legs_,
             [before](const Leg& leg) {
               return !leg.offset || !leg.fillers.empty() || leg.count + *leg.offset < before - 1;
             });
}

void LegMerge::release_first() {
  auto node = held_.extract(held_.begin());
  Chunk& chunk = node.mapped();
  chunk.join = Join::kFollows;
  chunk.lost = node.key() - next_;
  if (const std::optional<FirstJoin> first = std::exchange(first_join_, std::nullopt)) {
    chunk.join = first->join;
    chunk.under_way = first->under_way;
    chunk.leg_change = first->leg_change;
    chunk.lost = 0;
  }
  next_ = node.key() + 1;
  last_arrival_ = chunk.arrived;
  ready_.push_back(std::move(chunk));
}

// The stream's last second is kept while nothing follows it, for a slower leg to go on from.
void LegMerge::forget(LocalTime now) {
  trail_.forget(now);
  while (known_.size() > 1 && known_.begin()->first < next_) {
    const auto& [number, oldest] = *known_.begin();
    if (known_.rbegin()->second.since < oldest.since + kMemory && known_.size() <= kMostRemembered)
      break;
    const auto same = numbers_.find(oldest.hash);
    if (same != numbers_.end() && same->second == number) numbers_.erase(same);
    known_.erase(known_.begin());
  }
}

bool LegMerge::is_fallback(LocalTime now, size_t leg) const {
  return !legs_[leg].waiting.empty() && now > legs_[leg].waiting_since + kMemory;
}

}  // namespace lockstep::io
