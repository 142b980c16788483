#include "core/input/leg_merge.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace lockstep::io {
namespace {

/// A leg that has stalled for longer is not tied any more.
constexpr Duration kMemory = 1s;
constexpr size_t kMostRemembered = 32'768;
/// How many datagrams a new leader may have lost at its very start.
constexpr std::int64_t kRoomBeforeFirst = 64;
/// Two encoders of one make may open with the same datagram, whatever they show.
constexpr int kMatchesToTrust = 3;
/// In pictures, of which more than kPatience holds at any frame rate.
constexpr size_t kCutsKept = 64;
/// One picture in seven begins a full datagram by chance.
constexpr int kAlikeInARow = 8;
/// A leg's lag varies by less.
constexpr Duration kJitter = 20ms;

bool is_near(LocalTime one, LocalTime other) {
  return std::chrono::abs(one - other) <= LegMerge::kPatience;
}

/// The waiting datagram with that hash which begins a picture, or null.
const Datagram* find_start(const LegMerge::Lane& lane, size_t hash) {
  const auto start = lane.starts.find(hash);
  if (start == lane.starts.end()) return nullptr;
  const auto found = std::ranges::lower_bound(lane.waiting, start->second, {}, &Datagram::count);
  return found != lane.waiting.end() && found->count == start->second ? &*found : nullptr;
}

/// Forgets all that it knows of the stream's numbers.
void retie(LegMerge::Lane& lane, std::int64_t offset, int matches, std::int64_t matched_at) {
  lane = {.time = std::move(lane.time),
          .offset = offset,
          .matches = matches,
          .matched_at = matched_at,
          .aired = lane.aired,
          .aired_at = lane.aired_at,
          .works_until = lane.works_until,
          .is_from_start = lane.is_from_start,
          .cuts = std::move(lane.cuts),
          .unlike = std::move(lane.unlike)};
}

void keep_waiting(LegMerge::Lane& lane, Datagram datagram, bool at_front) {
  if (datagram.is_landmark) lane.starts[datagram.hash] = datagram.count;
  lane.waiting_bytes += datagram.chunk.bytes.size();
  lane.waiting.insert(at_front ? lane.waiting.begin() : lane.waiting.end(), std::move(datagram));
}

/// Whether nothing has shown yet how far the lane is from the one that the stream follows.
bool is_unmeasured(const LegMerge::Lane& lane, const LegMerge::Lane* pace) {
  return pace != nullptr && pace != &lane && !lane.time.is_measured();
}

/// Whether it has the other lane's first ready datagram too, under the same number.
bool agrees_with_first(const LegMerge::Lane& lane, const LegMerge::Lane& other) {
  const auto& [number, datagram] = other.ready.front();
  const auto own =
      std::ranges::lower_bound(lane.ready, number, {}, [](const auto& any) { return any.first; });
  return own != lane.ready.end() && own->first == number && own->second.hash == datagram.hash;
}

}  // namespace

void LegMerge::close(const Lane& lane) {
  if (pace_ == &lane) pace_ = nullptr;
  for (auto& [number, known] : known_) {
    if (known.first == &lane) known.first = nullptr;
  }
  for (Lane& other : lanes_) other.unlike.erase(&lane);
  lanes_.remove_if([&lane](const Lane& any) { return &any == &lane; });
}

bool LegMerge::is_trusted(const Lane& lane) { return lane.matches >= kMatchesToTrust; }

void LegMerge::add(Lane& lane, Datagram datagram) {
  if (lanes_.size() > 1 || !known_.empty()) datagram.hash = ts::hash_of(datagram.chunk.bytes);
  lane.is_from_start = datagram.is_from_start;
  if (lanes_.size() > 1) compare_cuts(lane, datagram);
  const auto can_mend = [&](const Lane& other) {
    return &other != &lane && works(datagram.added, other);
  };
  datagram.has_slipped =
      datagram.has_slipped && datagram.chunk.may_hide_loss && std::ranges::any_of(lanes_, can_mend);
  if (datagram.has_slipped && datagram.may_have_slipped_earlier && lane.offset)
    untie_unproven(lane);
  if (!datagram.counts_on()) lane.offset.reset();
  if (!lane.offset || !place(lane, datagram)) keep_waiting(lane, std::move(datagram), false);
  if (!lane.offset && lane.ready.empty() && !lane.waiting.empty()) {
    if (const std::optional<std::int64_t> number = number_of(lane.waiting.back()))
      tie(lane, lane.waiting.back().count, *number);
  }
  tie_waiting_lanes();
}

// Legs that cut one stream into other datagrams have some of them alike by chance, and their counts
// part at the next that is not.
void LegMerge::compare_cuts(Lane& lane, const Datagram& datagram) {
  if (datagram.chunk.join == Join::kNewSender) {
    lane.cuts.clear();
    lane.unlike.clear();
    for (Lane& other : lanes_) other.unlike.erase(&lane);
  }
  if (!datagram.is_landmark) return;
  lane.cuts.emplace_back(datagram.start_hash, datagram.hash);
  if (lane.cuts.size() > kCutsKept) lane.cuts.pop_front();
  for (Lane& other : lanes_) {
    const auto same =
        std::ranges::find(other.cuts, datagram.start_hash, &std::pair<size_t, size_t>::first);
    if (&other == &lane || same == other.cuts.end()) continue;
    if (same->second != datagram.hash) {
      part(lane, other);
    } else if (lane.unlike.contains(&other)) {
      const int left = other.unlike[&lane] = --lane.unlike[&other];
      if (left > 0) continue;
      lane.unlike.erase(&other);
      other.unlike.erase(&lane);
    }
  }
}

void LegMerge::part(Lane& one, Lane& other) {
  one.unlike[&other] = other.unlike[&one] = kAlikeInARow;
  if (&one != pace_ && &other != pace_) return;
  Lane& beside = &one == pace_ ? other : one;
  untie(beside, std::numeric_limits<std::int64_t>::min());
  beside.dispute.reset();
}

// A picture has one number, so a loss has then made one of the counts slip. But the leg on air may
// bring a picture again, since a clip may loop.
bool LegMerge::has_other_number(const Lane& lane, const Datagram& datagram,
                                std::int64_t number) const {
  const auto same = !datagram.is_landmark ? numbers_.end() : numbers_.find(datagram.hash);
  if (same == numbers_.end() || (&lane == pace_ && same->second < number)) return false;
  const auto known = known_.find(number);
  return known == known_.end() || known->second.hash != datagram.hash;
}

bool LegMerge::place(Lane& lane, Datagram& datagram) {
  const std::int64_t number = datagram.count + lane.offset.value();
  // Legs that come up together in mid-stream have nothing that the stream should begin with.
  if (number >= next_ && number < first_number_ && !lane.is_from_start) return true;
  // The common count may have slipped while this leg was away: by a raw leg's loss, or by a leg
  // with other datagrams. What no such leg can have brought yet is new all the same.
  const LocalTime before = std::exchange(lane.arrived, datagram.chunk.arrived);
  const std::int64_t first_lost = number - static_cast<std::int64_t>(datagram.chunk.lost);
  const bool is_new = last_raw_ < first_lost && lane.arrived > last_time_ + kPatience + kJitter;
  if (lane.arrived > before + kPatience && &lane != pace_ && datagram.chunk.lost > 0 &&
      first_lost < next_ && !is_new)
    lane.matches = std::min(lane.matches, kMatchesToTrust - 1);
  const auto differ = [&] {
    if (is_trusted(lane)) lane.dispute = {datagram.count, number};
    untie(lane, &lane == pace_ ? number : lane.matched_at);
    return false;
  };
  if (has_other_number(lane, datagram, number)) return differ();
  auto known = known_.find(number);
  if (known != known_.end() && known->second.hash != datagram.hash && &lane == pace_ &&
      number >= next_) {
    // The leg that the stream follows is believed before one that is ahead.
    for (Lane& other : lanes_) {
      if (&other != &lane) untie(other, std::min(other.matched_at, number - 1));
    }
    known_.erase(number);
    known = known_.end();
  }
  const bool is_forgotten = number < next_ && (known_.empty() || number < known_.begin()->first);
  if (known == known_.end() ? is_forgotten : known->second.hash != datagram.hash) return differ();
  if (known != known_.end()) {
    note_match(lane, number, datagram);
  } else if (number >= next_ && lanes_.size() > 1 && is_trusted(lane)) {
    remember(lane, number, datagram);
  }
  if (number >= next_) lane.ready.emplace_back(number, std::move(datagram));
  return true;
}

void LegMerge::note_match(Lane& lane, std::int64_t number, const Datagram& datagram) {
  const Known& known = known_.at(number);
  if (!datagram.is_padding) lane.matches = std::min(lane.matches + 1, kMatchesToTrust);
  lane.matched_at = number;
  if (number < next_ && is_trusted(lane)) {
    lane.aired = {datagram.count, number};
    lane.aired_at = known.time;
    lane.time.note_copy(datagram.chunk.arrived, known.time);
  }
  if (!known.is_landmark || known.first == nullptr || known.first == &lane) return;
  LaneTime::measure(lane.time, datagram.chunk.arrived, known.first->time, known.arrived);
  // Its way has grown too long, as in a queue.
  if (lane.time.shift() < -kPatience - kJitter) {
    lane.offset.reset();
    lane.time = {};
  }
}

void LegMerge::remember(Lane& lane, std::int64_t number, const Datagram& datagram) {
  known_[number] = {datagram.hash, datagram.chunk.arrived + lane.time.shift(), datagram.is_landmark,
                    &lane, datagram.chunk.arrived};
  if (datagram.is_landmark) {
    numbers_[datagram.hash] = number;
    new_starts_.push_back(datagram.hash);
  }
}

std::optional<std::int64_t> LegMerge::number_of(const Datagram& datagram) const {
  const auto number = !datagram.is_landmark ? numbers_.end() : numbers_.find(datagram.hash);
  const auto known = number != numbers_.end() ? known_.find(number->second) : known_.end();
  if (known == known_.end() || !is_near(known->second.time, datagram.chunk.arrived))
    return std::nullopt;
  return known->first;
}

bool LegMerge::is_quicker_copy(const Lane& lane, const Lane& other) {
  return std::ranges::any_of(other.waiting, [&lane](const Datagram& later) {
    const Datagram* const own = find_start(lane, later.hash);
    return own != nullptr && own->chunk.arrived < later.chunk.arrived - kLevel &&
           is_near(own->chunk.arrived, later.chunk.arrived);
  });
}

void LegMerge::tie_waiting_lanes() {
  while (!new_starts_.empty()) {
    const size_t hash = new_starts_.back();
    new_starts_.pop_back();
    for (Lane& lane : lanes_) {
      const Datagram* const same =
          lane.offset || !lane.ready.empty() ? nullptr : find_start(lane, hash);
      if (const auto number = same != nullptr ? number_of(*same) : std::nullopt)
        tie(lane, same->count, *number);
    }
  }
}

std::optional<std::int64_t> LegMerge::disputed_number(const Lane& lane) {
  if (!lane.dispute || lane.waiting.empty() || lane.waiting.front().count != lane.dispute->count)
    return std::nullopt;
  return lane.dispute->number - static_cast<std::int64_t>(lane.waiting.front().chunk.lost);
}

// A loss shows only with the next packet of video, which may be some datagrams later.
bool LegMerge::is_only_whole_one(const Lane& lane) const {
  if (!lane.ready.empty() || disputed_number(lane) != next_) return false;
  bool has_rival = false;
  for (const Lane& other : lanes_) {
    if (&other == &lane || (other.ready.empty() && disputed_number(other) != next_)) continue;
    if (other.matched_at >= next_ || std::ranges::none_of(other.waiting, &Datagram::has_slipped))
      return false;
    has_rival = true;
  }
  return has_rival && std::ranges::all_of(lane.waiting, [](const Datagram& any) {
           return any.counts_on() && any.chunk.lost == 0;
         });
}

bool LegMerge::wins_dispute(const Lane& lane, std::int64_t count, std::int64_t number) const {
  if (is_only_whole_one(lane)) return true;
  const std::optional<std::int64_t> from = disputed_number(lane);
  if (from < next_ || from > number ||
      count - lane.dispute.value().count <= number - lane.dispute.value().number)
    return false;
  return std::ranges::all_of(lanes_, [&](const Lane& any) {
    return any.ready.empty() || any.ready.back().first < from ||
           any.ready.back().second.chunk.may_hide_loss;
  });
}

void LegMerge::tie(Lane& lane, std::int64_t count, std::int64_t number) {
  const auto is_tied = [](const Lane* other) { return other->offset || !other->ready.empty(); };
  if (std::ranges::none_of(std::views::keys(lane.unlike), is_tied))
    number_from(lane, count, number);
}

void LegMerge::number_from(Lane& lane, std::int64_t count, std::int64_t number) {
  const bool wins = wins_dispute(lane, count, number);
  if (wins) {
    const std::int64_t agreed = disputed_number(lane).value() - 1;
    count = lane.dispute.value().count;
    number = lane.dispute.value().number;
    for (Lane& other : lanes_) {
      if (other.ready.empty() || other.ready.back().first <= agreed) continue;
      untie(other, agreed);
      other.dispute.reset();
    }
  }
  std::deque<Datagram> waiting = std::exchange(lane.waiting, {});
  auto first = std::ranges::lower_bound(waiting, count, {}, &Datagram::count);
  retie(lane, number - count, wins ? kMatchesToTrust : 0, wins ? number : 0);
  // Before that datagram, legs may differ by a loss or by their datagrams' size, and it says
  // nothing of what lies beyond such a difference. A raw leg's count holds only between two that
  // are equal.
  for (auto at = first; at != waiting.begin() && at->counts_on();) {
    const auto known = known_.find((--at)->count + *lane.offset);
    if (known == known_.end() ? at->count + *lane.offset < next_ : known->second.hash != at->hash)
      break;
    if (known != known_.end() || !at->chunk.may_hide_loss) first = at;
  }
  for (auto at = first; at != waiting.end(); ++at) {
    if (at != first && !at->counts_on()) lane.offset.reset();
    if (!lane.offset || !place(lane, *at)) keep_waiting(lane, std::move(*at), false);
  }
}

void LegMerge::untie(Lane& lane, std::int64_t after) {
  lane.offset.reset();
  for (; !lane.ready.empty() && lane.ready.back().first > after; lane.ready.pop_back()) {
    auto& [number, datagram] = lane.ready.back();
    if (const auto known = known_.find(number);
        known != known_.end() && known->second.hash == datagram.hash) {
      if (known->second.is_landmark) numbers_.erase(datagram.hash);
      known_.erase(known);
    }
    if (is_trusted(lane)) lane.dispute = {datagram.count, number};
    keep_waiting(lane, std::move(datagram), true);
  }
}

void LegMerge::untie_unproven(Lane& lane) {
  std::int64_t proven = lane.matched_at;
  for (const auto& [number, datagram] : lane.ready) {
    if (!datagram.starts.empty()) proven = std::max(proven, number);
  }
  untie(lane, proven);
}

void LegMerge::untie_all() {
  for (Lane& lane : lanes_) {
    untie(lane, std::numeric_limits<std::int64_t>::min());
    lane.dispute.reset();
  }
}

void LegMerge::put_back(Lane& lane, Datagram rest) {
  untie_all();
  // The datagram has not gone on whole, so no leg may go on from it by count.
  known_.clear();
  numbers_.clear();
  for (Lane& any : lanes_) any.aired.reset();
  keep_waiting(lane, std::move(rest), true);
}

void LegMerge::drop_first_waiting(Lane& lane) {
  const Datagram& first = lane.waiting.front();
  if (const auto start = !first.is_landmark ? lane.starts.end() : lane.starts.find(first.hash);
      start != lane.starts.end() && start->second == first.count)
    lane.starts.erase(start);
  lane.waiting_bytes -= std::min(lane.waiting_bytes, first.chunk.bytes.size());
  lane.waiting.pop_front();
}

void LegMerge::go_on_with(Lane& lane) { lead_with(lane, /*may_lack_start=*/false); }

void LegMerge::begin_times(Lane& lane, Duration shift) {
  for (Lane& any : lanes_) any.time = &any == &lane ? LaneTime(shift) : LaneTime();
}

void LegMerge::start_with(Lane& lane, bool may_lack_start) {
  const bool was_level = is_level(lane);
  for (Lane& any : lanes_) {
    any.aired.reset();
    // A copy stays level across its encoder's restart.
    if (!was_level) any.aired_at = kLongAgo;
  }
  lead_with(lane, may_lack_start);
}

void LegMerge::lead_with(Lane& lane, bool may_lack_start) {
  untie_all();
  known_.clear();
  numbers_.clear();
  std::deque<Datagram> waiting = std::exchange(lane.waiting, {});
  const std::int64_t room = may_lack_start && lanes_.size() > 1 ? kRoomBeforeFirst : 0;
  first_number_ = next_ + room;
  retie(lane, first_number_ - waiting.front().count, kMatchesToTrust,
        std::numeric_limits<std::int64_t>::min());
  pace_ = &lane;
  is_at_start_ = true;
  waiting.front().chunk.join = Join::kFollows;
  waiting.front().has_slipped = false;
  for (Datagram& datagram : waiting) {
    if (!datagram.counts_on()) lane.offset.reset();
    if (!lane.offset || !place(lane, datagram)) keep_waiting(lane, std::move(datagram), false);
  }
  tie_waiting_lanes();
}

bool LegMerge::works(LocalTime now) const {
  return std::ranges::any_of(lanes_, [now](const Lane& lane) { return works(now, lane); });
}

bool LegMerge::works(LocalTime now, const Lane& lane) {
  return is_trusted(lane) && (!lane.ready.empty() || (lane.offset && now < lane.works_until));
}

bool LegMerge::is_level(const Lane& lane) const {
  return lane.aired_at != kLongAgo && lane.aired_at >= last_time_ - kSilence;
}

bool LegMerge::waits_with_next(const Lane& lane) const {
  const Datagram& first = lane.waiting.front();
  return lane.aired && lane.aired->number == next_ - 1 &&
         lane.aired->count == first.count - static_cast<std::int64_t>(first.chunk.lost) - 1;
}

Duration LegMerge::longest_lag(LocalTime now) const {
  Duration longest{};
  for (const Lane& lane : lanes_) {
    if (works(now, lane)) longest = std::max(longest, -lane.time.shift());
  }
  return longest;
}

void LegMerge::regroup() {
  for (Lane& lane : lanes_) {
    // After a freeze, a lane may have lost its place while what it had numbered was still waiting.
    for (const Datagram& datagram : std::views::reverse(lane.waiting)) {
      const std::optional<std::int64_t> number = number_of(datagram);
      if (!number || lane.offset) continue;
      tie(lane, datagram.count, *number);
      break;
    }
    if (!is_trusted(lane) && !lane.ready.empty()) untie(lane, next_ - 1);
  }
}

LegMerge::Lane* LegMerge::beyond_hole() {
  const auto order = [this](const Lane& lane) {
    return std::pair(lane.ready.front().first, time_of(lane));
  };
  Lane* beyond = nullptr;
  for (Lane& lane : lanes_) {
    if (lane.ready.empty() || !is_trusted(lane)) continue;
    if (lane.ready.front().first > next_ && (beyond == nullptr || order(lane) < order(*beyond)))
      beyond = &lane;
  }
  return beyond;
}

// A silent leg is waited for too, since it may be back with the very packet.
Duration LegMerge::patience(const Lane& beyond) const {
  Duration longest{};
  for (const Lane& lane : lanes_) {
    if (!lane.ready.empty() && lane.ready.front().first >= beyond.ready.front().first) continue;
    longest = std::max(longest, kPatience);
    if (lane.offset) longest = std::max(longest, kJitter - lane.time.shift());
  }
  return longest;
}

LocalTime LegMerge::time_of(const Lane& lane) const {
  const LocalTime arrived = lane.ready.front().second.chunk.arrived;
  if (!is_unmeasured(lane, pace_)) return arrived + lane.time.shift();
  // The line never steps back for a leg that may be ahead of it.
  return std::max(arrived + lane.time.first_shift().value_or(lane.time.shift()), last_time_);
}

LocalTime LegMerge::confirmed_by(LocalTime now, const Lane& lane) const {
  const Datagram& datagram = lane.ready.front().second;
  if (!datagram.chunk.may_hide_loss) return kLongAgo;
  const Duration wait = std::min(kPatience, slack_);
  LocalTime by = kLongAgo;
  for (const Lane& other : lanes_) {
    if (&other == &lane || !is_trusted(other)) continue;
    if (!other.ready.empty() && other.ready.front().first == next_) return kLongAgo;
    if (other.ready.empty() && (other.offset || disputed_number(other) == next_) &&
        now < other.works_until && other.time.shift() > -wait)
      by = time_of(lane) + wait;
  }
  return by;
}

// What a lane had brought before it was trusted has not been compared with the others' yet.
void LegMerge::find_disputes() {
  const auto known = known_.find(next_);
  if (known == known_.end()) return;
  const auto is_due = [this](const Lane& lane) {
    return is_trusted(lane) && !lane.ready.empty() && lane.ready.front().first == next_;
  };
  const auto has_known = [&](const Lane& lane) {
    return is_due(lane) && lane.ready.front().second.hash == known->second.hash;
  };
  if (std::ranges::none_of(lanes_, has_known)) return;
  std::vector<Lane*> differing;
  for (Lane& lane : lanes_) {
    if (is_due(lane) && !has_known(lane)) differing.push_back(&lane);
  }
  for (Lane* lane : differing) untie(*lane, next_ - 1);
}

// A lane cannot be tied afresh until all that it had agreed on has gone.
void LegMerge::settle_disputes() {
  find_disputes();
  for (Lane& lane : lanes_) {
    if (is_only_whole_one(lane)) tie(lane, lane.dispute.value().count, next_);
    if (!lane.ready.empty() || disputed_number(lane) != next_) continue;
    const auto common = std::ranges::find_if(
        lane.waiting, [this](const Datagram& any) { return number_of(any) >= next_; });
    if (common != lane.waiting.end()) tie(lane, common->count, numbers_.at(common->hash));
  }
  tie_waiting_lanes();
}

LegMerge::Lane* LegMerge::next(LocalTime now) {
  settle_disputes();
  Lane* const beyond = beyond_hole();
  const auto order = [this](const Lane& lane) {
    return std::pair(is_unmeasured(lane, pace_), time_of(lane));
  };
  Lane* first = nullptr;
  for (Lane& lane : lanes_) {
    if (lane.ready.empty() || !is_trusted(lane)) continue;
    // A raw leg's count slips at each loss, so it must be confirmed at a hole's other end too.
    const bool may_have_slipped = beyond != nullptr && &lane != pace_ && lane.matched_at < next_ &&
                                  lane.ready.front().second.chunk.may_hide_loss &&
                                  !agrees_with_first(lane, *beyond);
    if (lane.ready.front().first == next_ && !may_have_slipped &&
        (first == nullptr || order(lane) < order(*first)))
      first = &lane;
  }
  wake_ = kNever;
  if (first != nullptr) {
    wake_ = std::max(first->time.shift() > 0s ? time_of(*first) : now, confirmed_by(now, *first));
    // It may be ahead of the line, so the leg that the stream follows gets its time.
    if (is_unmeasured(*first, pace_) && pace_->ready.empty() && works(now, *pace_))
      wake_ = std::max(wake_, time_of(*first) + std::min(kPatience, slack_));
  } else if (beyond != nullptr) {
    first = beyond;
    const LocalTime added = beyond->ready.front().second.added;
    wake_ =
        std::max(beyond->time.shift() > 0s ? time_of(*beyond) : added, added) + patience(*beyond);
  }
  return now >= wake_ ? first : nullptr;
}

void LegMerge::compare(Lane& lane, const Datagram& taken) {
  const auto& [number, own] = lane.ready.front();
  if (own.hash != taken.hash) return untie(lane, number - 1);
  if (!own.is_padding) lane.matches = std::min(lane.matches + 1, kMatchesToTrust);
  lane.matched_at = std::max(lane.matched_at, number);
  if (is_trusted(lane)) {
    lane.aired = {own.count, number};
    lane.aired_at = last_time_;
    lane.time.note_copy(own.chunk.arrived, last_time_);
  }
  lane.ready.pop_front();
}

Datagram LegMerge::take(Lane& lane) {
  const Lane* const beyond = beyond_hole();
  const bool is_repair = beyond != nullptr && beyond != &lane;
  // The line goes on from its time here, and measuring it later must not take that back.
  if (!is_repair && is_unmeasured(lane, pace_) && !agrees_with_first(*pace_, lane))
    begin_times(lane, time_of(lane) - lane.ready.front().second.chunk.arrived);
  if (!is_repair) pace_ = &lane;
  // A leg's lag comes out of the time for repair. If there is too little, the stream pauses.
  const auto has_it = [&lane](const Lane& any) { return agrees_with_first(any, lane); };
  if (const Duration lag = -lane.time.shift();
      !is_repair && lag > slack_ && std::ranges::count_if(lanes_, has_it) == 1) {
    for (Lane& any : lanes_) any.time.delay(lag);
  }
  // The stream had got this far when the next one came, so a repair does not move its times.
  const LocalTime time = is_repair ? std::min(time_of(lane), time_of(*beyond)) : time_of(lane);
  last_time_ = time;

  const std::int64_t number = lane.ready.front().first;
  Datagram datagram = std::move(lane.ready.front().second);
  lane.ready.pop_front();
  datagram.chunk.arrived = time;
  datagram.chunk.lost = std::exchange(is_at_start_, false) ? 0 : number - next_;
  if (datagram.chunk.may_hide_loss) last_raw_ = number;
  next_ = number + 1;
  lane.aired = {datagram.count, number};
  lane.aired_at = time;
  for (Lane& other : lanes_) {
    while (!other.ready.empty() && other.ready.front().first < number) other.ready.pop_front();
    if (!other.ready.empty() && other.ready.front().first == number) compare(other, datagram);
  }
  if (lanes_.size() > 1) {
    Known& known = known_[number];
    known.hash = datagram.hash;
    known.time = time;
  }
  forget();
  return datagram;
}

// The stream's last second is kept while nothing follows it, for a slower leg to go on from.
void LegMerge::forget() {
  while (!known_.empty() && known_.begin()->first < next_) {
    const auto& [number, oldest] = *known_.begin();
    if (last_time_ < oldest.time + kMemory && std::cmp_less(next_ - number, kMostRemembered)) break;
    if (const auto same = oldest.is_landmark ? numbers_.find(oldest.hash) : numbers_.end();
        same != numbers_.end() && same->second == number)
      numbers_.erase(same);
    known_.erase(known_.begin());
  }
}

}  // namespace lockstep::io
