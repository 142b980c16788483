#include "core/marks/marker.h"

#include <algorithm>
#include <functional>

#include "core/base/ensure.h"
#include "core/base/message.h"

namespace lockstep {
namespace {

/// A frame that our input has not brought so long after another source had it is not ours.
constexpr Duration kUsualLag = 400ms;
/// What is heard while an input lags by 10 s, and frames for longer than any latency.
constexpr size_t kMostUnmatched = 256;
constexpr size_t kMostRecent = 1024;
/// Edges hold a time stamp that would step back, which nobody notices for a frame or two.
constexpr StreamTime kMostStampHeld = 50ms;
/// A receiver takes a jump of half the 16-bit sequence for a step back, so margins stay well below.
constexpr std::uint64_t kWidestMargin = 4000;
constexpr Duration kStandbysMargin = 8s;
/// One more of a first source's margins could add up to a standby's single one.
constexpr int kMostMarginsUnheard = 3;
constexpr std::uint64_t kLongestJump = 30'000;
/// Edges may play nothing between jumps that are closer, so receivers see their sum.
constexpr Duration kJumpsAddUpWithin = 2s;
constexpr StreamTime kHeadStart = 10s;
/// With each news. The last to get through before a split can be seconds old.
constexpr Duration kLeadFallsBy = 50ms;

/// Whether the frame holds the PAT and the PMT with which its opening starts.
bool repeats_tables(const Frame& frame) {
  std::vector<ts::Pid> awaited;
  ts::for_each_packet(frame.opening, [&](const ts::Packet& packet) {
    if (awaited.size() < 2 && packet.starts_unit()) awaited.push_back(packet.pid());
  });
  ts::for_each_packet(frame.bytes,
                      [&](const ts::Packet& packet) { std::erase(awaited, packet.pid()); });
  return awaited.empty();
}

/// More than a source counts in that time. The rate varies, and each frame's last one is short.
std::uint64_t most_datagrams(double bits_per_second, Duration time) {
  const std::uint64_t rate = datagrams_for(static_cast<size_t>(1.25 * bits_per_second / 8)) + 60;
  return rate * (std::clamp<Duration>(time, 0s, 1h) / 1ms) / 1000;
}

/// How far another source's margins may have moved its count since it was last heard. The cap keeps
/// the jump as short as a standby's widest margin.
std::uint64_t most_moved_unheard(double bits_per_second) {
  return std::min(
      kMostMarginsUnheard * most_datagrams(bits_per_second, kStandbysMargin + kMostInputLag),
      4 * kWidestMargin);
}

Numbering::Counts after(const Numbering::Counts& counts, size_t bytes) {
  return {counts.datagrams + datagrams_for(bytes), counts.packets + (bytes / ts::kPacketBytes)};
}

bool is_same_frame(const Numbering& theirs, const FrameFacts& frame, const Numbering& own) {
  // What stands for a lost frame is the same null packet at every loss.
  if (frame.traits.damaged && !frame.has_time()) return false;
  // A frame without a time stamp leaves the clock at an earlier frame, perhaps before a silence.
  const Duration lag = frame.capture - theirs.clock.capture;
  const bool is_near =
      lag > -Numbering::kMostLag && (lag < Numbering::kMostLag || !frame.has_time());
  return frame.fingerprint == theirs.fingerprint &&
         (is_near || own.clock.stamp == theirs.clock.stamp);
}

}  // namespace

void Marker::add(const Frame& frame, Break follows, bool is_unchecked) {
  ensure(recent_.empty() || frame.number > recent_.back().number, "each frame is counted once");
  const bool goes_own_way = follows == Break::kSeam;
  if (!recent_.empty() && frame.number != recent_.back().number + 1) follows = Break::kLoss;
  is_unchecked &= has_peer_ && !frame.traits.discontinuity;
  if (follows == Break::kSkip && !is_unchecked) follows = Break::kNothing;
  Entry entry{.number = frame.number,
              .facts = FrameFacts::of(frame, follows),
              .begins_group = frame.traits.keyframe,
              .goes_own_way = goes_own_way};
  if (!recent_.empty()) {
    follow_last(entry, is_unchecked);
  } else if (unmatched_.empty()) {
    entry.numbers = Numbering::starting_at(entry.facts);
  } else {
    entry.numbers = unmatched_.back().leap_to(entry.facts);
    may_lack_tables_ = entry.numbers.shortfall.has_value();
  }
  entry.may_lack_tables = last_heard_ && (may_lack_tables_ || frame.opening.empty());
  may_lack_tables_ = frame.traits.is_flawed() || (may_lack_tables_ && !repeats_tables(frame));

  // Across a loss of our own, any source would seem to be ahead.
  if (std::exchange(has_news_, false) && !entry.follows_break && !frame.traits.damaged)
    others_lead_ = std::clamp<Duration>(
        std::max(last_heard_->time_since(entry.numbers), others_lead_ - kLeadFallsBy), 0s,
        kMostInputLag);

  if (recent_.size() == kMostRecent) recent_.pop_front();
  recent_.push_back(std::move(entry));
  changed_from_ = std::min(changed_from_, frame.number);
  std::optional<Numbering> matched;
  for (const Numbering& theirs : unmatched_) {
    if (count_from(theirs, recent_.size() - 1)) matched = theirs;
  }
  if (matched) forget_unmatched_until(*matched, recent_.back().numbers);
}

void Marker::follow_last(Entry& entry, bool is_unchecked) {
  const Numbering& before = recent_.back().numbers;
  // Where every frame is a keyframe, as in audio, one opening in each segment is enough.
  entry.begins_group &= !recent_.back().facts.traits.keyframe;
  const Break gap = std::max(before.pending, entry.facts.follows);
  entry.follows_break = gap != Break::kNothing;
  entry.numbers = before;
  may_lack_tables_ |= entry.numbers.advance(entry.facts);
  const StreamTime step = stamps_apart(before.clock.stamp, entry.numbers.clock.stamp);
  if (step <= 0s || before.last_step == 0s || is_next_picture(step, before.last_step)) return;
  if (is_unchecked) entry.skip = Marks::Skip::kUnchecked;
  if (gap >= Break::kLoss) entry.skip = Marks::Skip::kLoss;
}

void Marker::forget_from(FrameNumber first) {
  for (; recent_.size() > 1 && recent_.back().number >= first; recent_.pop_back()) {
    const Numbering& numbers = recent_.back().numbers;
    if (!numbers.is_signed) continue;
    // The first that was committed at a takeover has moved above the last source's numbers.
    if (!recent_.rbegin()[1].numbers.is_signed) return;
    least_counts_ = numbers.counts;
  }
}

void Marker::forget_stamps() {
  if (recent_.empty()) return;
  Numbering::Clock& clock = recent_.back().numbers.clock;
  clock = {.stamp = clock.stamp, .capture = clock.capture};
}

void Marker::doubt_all() {
  if (!recent_.empty()) recent_.back().numbers.is_guess = true;
  // An input that lags must not be made sure again by a frame from before the slate.
  for (Numbering& theirs : unmatched_) theirs.fingerprint = 0;
}

void Marker::ignore_followers_from(std::optional<FeedTime> capture) {
  ignored_from_ = capture;
  if (capture) std::erase_if(unmatched_, std::bind_front(&Marker::is_ignored, this));
}

bool Marker::is_ignored(const Numbering& theirs) const {
  return ignored_from_ && !theirs.is_signed && theirs.clock.capture >= *ignored_from_;
}

void Marker::hear(ByteView news, bool is_another_source) {
  has_peer_ |= is_another_source;
  if (std::ranges::equal(news, last_news_)) return;
  last_news_.assign(news.begin(), news.end());
  const std::optional<Numbering> theirs = decode_body<Numbering>(news);
  if (!theirs || !theirs->is_sound() || is_ignored(*theirs)) return;
  // An old beacon that is still going round says nothing of how far its source is now.
  has_news_ |= is_another_source && (!last_heard_ || theirs->time_since(*last_heard_) > 0s);
  is_apart_ &= !has_news_;
  if (has_news_) margins_unheard_ = 0;
  if (!last_heard_ || theirs->clock.capture >= last_heard_->clock.capture) last_heard_ = theirs;
  if (!theirs->is_guess &&
      (!furthest_heard_ || theirs->clock.capture > furthest_heard_->clock.capture + 1min ||
       stamps_apart(furthest_heard_->clock.stamp, theirs->clock.stamp) > 0s))
    furthest_heard_ = theirs;
  for (size_t index = recent_.size(); index-- > 0;) {
    if (count_from(*theirs, index)) return forget_unmatched_until(*theirs, recent_[index].numbers);
  }
  if (theirs->is_guess) return;
  unmatched_.push_back(*theirs);
  if (unmatched_.size() > kMostUnmatched) unmatched_.pop_front();
}

void Marker::note_follower() { is_apart_ &= margins_unheard_ >= kMostMarginsUnheard; }

void Marker::hear_last_word(ByteView news, bool is_another_source) {
  if (const auto theirs = decode_body<Numbering>(news)) last_word_ = theirs->fingerprint;
  hear(news, is_another_source);
}

// Nothing says how old a disk is, so the count goes on by the longest jump. That also takes it
// beyond what restarted edges may have sent by their own notes, so they keep to it
// (egress/receiver.h).
void Marker::recall(ByteView news) {
  std::optional<Numbering> stored = decode_body<Numbering>(news);
  if (!stored) return;
  stored->shortfall = {1h, /*is_known=*/true};
  hear(encode_body(*stored), /*is_another_source=*/false);
}

void Marker::forget_unmatched_until(const Numbering& matched, const Numbering& own) {
  std::erase_if(unmatched_, [&](const Numbering& old) {
    // Edges may have played those, whatever their source has counted since.
    if (old.is_signed && old.counts.datagrams > own.counts.datagrams) return false;
    return old.marks.segment <= matched.marks.segment && matched.time_since(old) >= 0s;
  });
}

bool Marker::count_from(const Numbering& theirs, size_t index) {
  const Entry& entry = recent_[index];
  if (is_same_frame(theirs, entry.facts, entry.numbers)) {
    const Numbering::Counts before = entry.numbers.counts;
    is_apart_ &= theirs.counts.datagrams < before.datagrams;
    const DatagramNumber reached = recent_.back().numbers.counts.datagrams;
    carry_on(theirs, index);
    carry_back(before, index);
    may_be_outrun_ |=
        theirs.fingerprint == last_word_ && recent_.back().numbers.counts.datagrams > reached;
    return true;
  }
  const bool is_in_hole = entry.follows_break && entry.facts.has_time() && !theirs.is_guess &&
                          entry.numbers.time_since(theirs) > 0s &&
                          (index == 0 || theirs.time_since(recent_[index - 1].numbers) > 0s);
  if (is_in_hole) carry_on(theirs.leap_to(entry.facts), index);
  return false;
}

void Marker::carry_on(Numbering theirs, size_t index) {
  changed_from_ = std::min(changed_from_, recent_[index].number);
  // A damaged frame may hold the end of the next, which we would then count twice.
  if (theirs.pending != Break::kNothing) theirs.bytes = 0;
  const Numbering::Trust given = theirs.trust();
  for (size_t later = index; later < recent_.size(); ++later) {
    Numbering& own = recent_[later].numbers;
    if (later > index) theirs.advance(recent_[later].facts);
    const Numbering before = own;
    if (theirs.trust() > before.trust()) {
      own = theirs;
    } else if (given >= before.trust()) {
      own.merge(theirs);
      own.is_guess = before.is_guess;
      if (!before.shortfall) own.shortfall.reset();
    }
  }
}

/// The frames since our last hole are mended too, since a source that takes over goes back.
void Marker::carry_back(const Numbering::Counts& before, size_t index) {
  const Numbering& known = recent_[index].numbers;
  for (; known.is_certain() && index > 0 && !recent_[index].follows_break; --index) {
    Entry& entry = recent_[index - 1];
    if (entry.numbers.is_certain()) break;
    const Numbering::Counts counts = entry.numbers.counts;
    if (const Numbering back = known.leap_to(entry.facts);
        entry.numbers.is_guess && back.marks.tag == known.marks.tag && back.marks.in_segment()) {
      entry.numbers = back;
      entry.numbers.is_guess = false;
    }
    entry.numbers.counts = {counts.datagrams + known.counts.datagrams - before.datagrams,
                            counts.packets + known.counts.packets - before.packets};
    entry.numbers.shortfall.reset();
    changed_from_ = std::min(changed_from_, entry.number);
  }
}

void Marker::commit(FrameNumber first, double bits_per_second, bool is_alone) {
  const auto entry = std::ranges::lower_bound(recent_, first, {}, &Entry::number);
  changed_from_ = std::min(changed_from_, first);
  for (size_t index = entry - recent_.begin(); index < recent_.size(); ++index) {
    commit_entry(index, bits_per_second, is_alone);
  }
}

void Marker::go_on_from(const std::optional<Counted>& frame) {
  copies_.clear();
  replaced_until_.reset();
  is_taking_over_ = true;
  last_word_.reset();
  may_be_outrun_ = false;
  least_counts_ = frame ? after(frame->first, frame->bytes) : Numbering::Counts{};
}

void Marker::sign_again(FrameNumber number, const Counted& theirs) {
  if (theirs.traits.damaged) return;
  copies_[number] = {theirs.first, after(theirs.first, theirs.bytes), !theirs.traits.incomplete};
}

void Marker::sign_instead_of(const Counted& theirs) {
  replaced_until_ = after(theirs.first, theirs.bytes);
}

/// Some edges play the last source's copies while others play ours. So a frame keeps the numbers of
/// a complete copy. It goes beyond an incomplete one, if that leaves the next complete one its own.
Numbering::Counts Marker::least_beside_copies(size_t index) const {
  const auto copy = copies_.find(recent_[index].number);
  if (copy == copies_.end()) return {};
  if (copy->second.is_complete) return copy->second.first;
  Numbering::Counts reached = copy->second.end;
  for (; index < recent_.size(); ++index) {
    const auto next = copies_.find(recent_[index].number);
    if (next != copies_.end() && next->second.is_complete)
      return reached.datagrams <= next->second.first.datagrams ? copy->second.end
                                                               : Numbering::Counts{};
    reached = after(reached, recent_[index].facts.bytes);
  }
  return {};
}

/// Whether the last source's count may have moved among frames of which we hold no copy. Edges may
/// play those under any of the numbers in between. One that has just moved by a margin is apart,
/// and moves by less at each further loss.
bool Marker::may_have_moved_unseen(size_t index, double bits_per_second) const {
  const std::uint64_t margin = std::min(most_datagrams(bits_per_second, 1s), kWidestMargin) / 2;
  Numbering::Counts reached = recent_[index].numbers.counts;
  if (least_counts_.datagrams > reached.datagrams + margin) return true;
  for (; index < recent_.size(); ++index) {
    const Entry& entry = recent_[index];
    if (const auto copy = copies_.find(entry.number); copy != copies_.end()) {
      if (copy->second.first.datagrams > reached.datagrams + margin) return true;
      reached.raise_to(copy->second.first);
    } else if (entry.numbers.counts.datagrams > reached.datagrams) {
      return true;
    }
    reached = after(reached, entry.facts.bytes);
  }
  return false;
}

void Marker::commit_entry(size_t index, double bits_per_second, bool is_alone) {
  Numbering& own = recent_[index].numbers;
  if (own.clock.capture > jumped_at_ + kJumpsAddUpWithin) jumped_ = 0;
  if (std::exchange(is_cutting_in_, false) && last_heard_) {
    take_over_from(*last_heard_, index, /*were_ours_played=*/false);
    const Duration elapsed =
        std::max(own.time_since(*last_heard_), own.clock.capture - last_heard_->clock.capture);
    own.counts = beyond(last_heard_->counts, elapsed, bits_per_second);
    // A source that is out of touch signs until its lease ends, and moves by a margin at each loss.
    // Its edges would stay above a lower count for good, and never merge with ours again.
    if (is_alone) {
      const std::uint64_t reach =
          most_datagrams(bits_per_second, elapsed) + most_moved_unheard(bits_per_second);
      own.counts.raise_to(last_heard_->counts.plus(std::min(reach, kLongestJump)));
    }
    jumped_ = own.counts.datagrams - last_heard_->counts.datagrams;
    jumped_at_ = own.clock.capture;
    unmatched_.clear();
  }
  if (is_taking_over_) keep_stamps_rising(index);
  own.is_guess = false;
  const bool may_clash = std::exchange(is_taking_over_, false) &&
                         (replaced_until_ || may_have_moved_unseen(index, bits_per_second));
  own.counts.raise_to(least_counts_);
  own.counts.raise_to(least_beside_copies(index));
  if (may_clash) {
    own.counts.raise_to(recent_.back().numbers.counts);
    if (!copies_.empty()) own.counts.raise_to(copies_.rbegin()->second.end);
    if (replaced_until_) own.counts.raise_to(*replaced_until_);
    own.counts = beyond(own.counts, others_lead_, bits_per_second);
  }
  // No edge plays a damaged frame, and only the next will show how much was lost.
  if (const FrameFacts& facts = recent_[index].facts; !facts.traits.damaged) {
    move_above_others(index, bits_per_second, is_alone);
    least_counts_ = after(own.counts, facts.bytes);
  }
  own.is_signed = true;
  if (!recent_[index].facts.traits.damaged) last_committed_ = own;
  // The next frame counts on from this one, but for what has been heard of it.
  if (index + 1 == recent_.size()) return;
  Entry& next = recent_[index + 1];
  Numbering carried = own;
  carried.advance(next.facts);
  if (!next.numbers.is_guess) carried.merge(next.numbers);
  next.numbers = carried;
}

void Marker::move_above_others(size_t index, double bits_per_second, bool is_alone) {
  Numbering& own = recent_[index].numbers;
  Numbering::Counts counts = own.counts;
  // A source that plays the match on counts faster, and must not soon catch up.
  if (recent_[index].goes_own_way && has_peer_ && is_alone) {
    own.shortfall = {std::max(own.shortfall.value_or(Numbering::Shortfall{}).time, kHeadStart),
                     /*is_known=*/true};
  }
  // Another source that is in touch has lent whatever it had.
  if (own.shortfall && (own.shortfall->is_known || ((has_peer_ || is_apart_) && is_alone))) {
    const auto lost = std::chrono::duration_cast<Duration>(own.shortfall->time);
    const Numbering::Counts with_margin = beyond(counts, lost + others_lead_, bits_per_second);
    const std::uint64_t jumped = jumped_ + with_margin.datagrams - counts.datagrams;
    if ((!std::exchange(is_apart_, true) && jumped <= kLongestJump) || own.shortfall->is_known) {
      ++margins_unheard_;
      counts = with_margin;
      jumped_ = jumped;
      jumped_at_ = own.clock.capture;
    } else {
      counts = counts.plus(std::min(most_datagrams(bits_per_second, lost), kLongestJump));
    }
  }
  // A source that is apart moves at each loss, and no beacon may have told of its last moves.
  if (std::exchange(may_be_outrun_, false)) {
    const std::uint64_t jump = counts.datagrams - least_counts_.datagrams;
    counts = counts.plus(std::min({most_datagrams(bits_per_second, 2s), kWidestMargin,
                                   kLongestJump - std::min(jump, kLongestJump)}));
  }
  // Edges may have played these, though our input never had their frames.
  std::erase_if(unmatched_, [&](const Numbering& theirs) {
    const Duration since = own.time_since(theirs);
    const bool may_yet_come = since <= kUsualLag && since >= -kMostInputLag;
    if (may_yet_come && !(must_move_above_ && theirs.is_signed)) return false;
    if (theirs.marks.tag != own.marks.tag && theirs.marks.segment >= own.marks.segment)
      take_over_from(theirs, index, /*were_ours_played=*/true);
    const Numbering::Counts clear =
        beyond(theirs.counts, std::min(since, kUsualLag), bits_per_second);
    // A follower may have our count by now, and would share numbers after a smaller move.
    if (clear.datagrams > counts.datagrams)
      counts.raise_to(beyond(own.counts, 0s, bits_per_second));
    counts.raise_to(clear);
    return true;
  });
  must_move_above_ = false;
  own.counts = counts;
  // A frame without a time stamp does not show how long the loss was.
  if (own.shortfall) own.shortfall = Numbering::Shortfall{};
  if (own.pending == Break::kNothing) own.shortfall.reset();
}

void Marker::keep_stamps_rising(size_t index) {
  Numbering& own = recent_[index].numbers;
  if (!furthest_heard_) return;
  const Duration since = own.clock.capture - furthest_heard_->clock.capture;
  const StreamTime behind = stamps_apart(own.clock.stamp, furthest_heard_->clock.stamp);
  if (since > 1h || behind < Numbering::kMostLag - std::min<Duration>(since, 0s)) return;
  const Numbering::Counts counts = own.counts;
  take_over_from(*furthest_heard_, index, /*were_ours_played=*/false);
  own.counts.raise_to(counts);
}

/// Starts a new count of segments above theirs, and goes on from their time stamp.
void Marker::take_over_from(const Numbering& theirs, size_t index, bool were_ours_played) {
  Numbering& own = recent_[index].numbers;
  Numbering next = theirs;
  next.leave_behind(own);
  // Another encoder's time stamps say nothing of ours, even if they follow the same time code.
  next.clock = {.stamp = theirs.clock.stamp, .capture = theirs.clock.capture};
  next.pending = Break::kSeam;
  next.advance(recent_[index].facts);
  // Edges that never left our encoder keep its stamps, if those will do for the others too.
  const StreamTime lead = stamps_apart(next.clock.stamp, own.clock.stamp);
  if (lead > -kMostStampHeld && (were_ours_played || lead < Numbering::kMostLag))
    next.clock = own.clock;
  next.shortfall.reset();
  own = next;
  own.is_guess = false;
  for (size_t later = index + 1; later < recent_.size(); ++later) {
    recent_[later].numbers.is_guess = true;
  }
  // No other source has our names.
  recent_[index].may_lack_tables = may_lack_tables_ = false;
}

/// More than a source can have counted `time` later, with a margin. The two sources leave different
/// margins, so that they do not land on the same numbers if both move.
Numbering::Counts Marker::beyond(const Numbering::Counts& counts, Duration time,
                                 double bits_per_second) const {
  const std::uint64_t margin =
      is_standby_ ? std::min(most_datagrams(bits_per_second, kStandbysMargin), 4 * kWidestMargin)
                  : std::min(most_datagrams(bits_per_second, 1s), kWidestMargin);
  return counts.plus(std::min(most_datagrams(bits_per_second, time) + margin, kLongestJump));
}

void Marker::mark(Frame& frame, bool is_slate) const {
  const auto entry = std::ranges::lower_bound(recent_, frame.number, {}, &Entry::number);
  if (entry == recent_.end() || entry->number != frame.number) return;
  frame.first_datagram = entry->numbers.counts.datagrams;
  frame.first_packet = entry->numbers.counts.packets;
  frame.stamp = entry->numbers.clock.stamp;
  Marks marks = entry->numbers.marks;
  marks.opening_may_differ = entry->may_lack_tables;
  marks.sound_may_differ = entry->sound_may_differ;
  marks.skip = entry->skip;
  marks.is_slate = is_slate;
  frame.marks = encode_body(marks);
  if (!marks.opens_segment() && !entry->begins_group) frame.opening.clear();
}

Bytes Marker::last_word() const { return last_committed_ ? encode_body(*last_committed_) : news(); }

Bytes Marker::news() const {
  if (!recent_.empty()) return encode_body(recent_.back().numbers);
  return last_heard_ ? encode_body(*last_heard_) : Bytes{};
}

}  // namespace lockstep
