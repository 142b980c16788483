#include "core/input/leg_chooser.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "core/base/frame.h"

namespace lockstep::io {
namespace {

using enum Joint::Verdict;
using Link = Ledger::Link;
using Start = Datagram::Start;

constexpr Duration kSilence = LegMerge::kSilence;
constexpr Duration kLongestSlide = 3s;
/// A stream's opening may be held up so long by another's end. Capture times are smoothed as much.
constexpr Duration kMostOverlap = 50ms;
/// How long a leg's bytes wait, unless the stream on air may yet come to them.
constexpr Duration kKeptFor = 1s;
/// By then the framer has seen enough of a sender's tables to believe their counters.
constexpr Duration kLearntIn = 1s;
/// Ten seconds at 50 Mbps. A leg that is further ahead cannot be held, and the stream leaps to it.
constexpr size_t kMostWaitingBytes = size_t{64} << 20U;

/// Leaves the datagram's bytes before that position, and returns the rest.
Datagram split(Datagram& datagram, std::uint64_t position) {
  position = std::max(position, datagram.position);
  Datagram rest = datagram;
  Bytes& bytes = rest.chunk.bytes;
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(position - rest.position));
  datagram.chunk.bytes.resize(position - datagram.position);
  rest.position = position;
  rest.chunk.lost = 0;
  rest.hash = rest.shown_loss = 0;
  std::erase_if(rest.starts, [&](const Start& start) { return start.position < position; });
  return rest;
}

struct Preceding {
  /// The count of its sender's first datagram, if no picture has begun since.
  std::optional<std::int64_t> opening;
  /// Where the last picture began.
  std::optional<std::uint64_t> previous;
};

Preceding what_precedes(const std::deque<Datagram>& waiting, std::uint64_t position, bool is_seam) {
  Preceding found;
  LocalTime before = kNever;
  for (const Datagram& datagram : waiting) {
    if (datagram.position > position) break;
    // On raw UDP an encoder may restart on the same port.
    const bool restarts =
        datagram.chunk.arrived - kSilence > std::exchange(before, datagram.chunk.arrived) &&
        is_seam && ts::is_whole_packets(datagram.chunk.bytes) &&
        ts::Packet(datagram.chunk.bytes).pid() == ts::kPatPid;
    if (restarts || datagram.chunk.join == Join::kNewSender ||
        datagram.chunk.join == Join::kRenumbered)
      found.opening = datagram.count;
    for (const Start& earlier : datagram.starts) {
      if (earlier.position < position) found = {.previous = earlier.position};
    }
  }
  return found;
}

/// Leaves the datagram with that count first, or without one that which holds the position.
void drop_before(LegMerge::Lane& lane, std::optional<std::int64_t> count, std::uint64_t position) {
  const std::deque<Datagram>& waiting = lane.waiting;
  while (count ? waiting.front().count < *count
               : waiting.size() > 1 && waiting[1].position <= position)
    LegMerge::drop_first_waiting(lane);
}

/// Whether it came together with a picture that was made well before or after it.
bool is_in_burst(const Ledger& ledger, const Ledger::Entry& picture) {
  return std::ranges::any_of(
      std::array{picture.number - 1, picture.number}, [&](Ledger::Number number) {
        const Ledger::Entry* one = ledger.find(number);
        const Ledger::Entry* next = ledger.find(number + 1);
        return one != nullptr && next != nullptr && 4 * (next->time - one->time) < next->step;
      });
}

/// How many frames of a new run lie between the copy's last equal picture and `first`.
size_t passed_over(const std::deque<Datagram>& waiting, const Ledger& copy, const EqualPair& pair,
                   Ledger::Number first) {
  const Ledger::Entry* seam = copy.find(first);
  while (seam != nullptr && !seam->is_seam) seam = copy.find(seam->number - 1);
  if (seam == nullptr || seam->number <= pair.copy || seam->number == first) return 0;
  // The tables that open it are a frame too.
  const bool has_tables = std::ranges::any_of(waiting, [&](const Datagram& any) {
    if (any.starts.empty() || any.starts.front().number != seam->number) return false;
    return what_precedes(waiting, any.starts.front().position, true).opening.value_or(any.count) <
           any.count;
  });
  return first - seam->number + (has_tables ? 1 : 0);
}

}  // namespace

void LegChooser::close(Leg& leg) {
  leg.is_closed_ = true;
  leg.rank.reset();
  leg.lane_.works_until = kLongAgo;
  forget_closed();
}

void LegChooser::forget_closed() {
  legs_.remove_if([this](const Leg& leg) {
    if (!leg.is_closed_ || !leg.lane_.ready.empty()) return false;
    if (on_air_ == &leg) {
      on_air_ = nullptr;
      closed_at_ = leg.heard_;
    }
    for (auto& [id, stream] : streams_) {
      if (stream.leg == &leg) stream.leg = nullptr;
    }
    merge_.close(leg.lane_);
    return true;
  });
}

void LegChooser::note_freeze(LocalTime began, LocalTime now) {
  for (Leg& leg : legs_) {
    if (leg.lane_.works_until > began) leg.lane_.works_until += now - began;
  }
}

void LegChooser::set_slack(Duration slack) {
  slack_ = slack;
  merge_.times().set_slack(slack);
}

Duration LegChooser::silence_of(const Leg& leg) {
  return std::clamp(leg.pictures_.period() * 3 / 2, kSilence, kLongestSlide);
}

void LegChooser::add(LocalTime now, Leg& leg, Chunk chunk) {
  if (chunk.bytes.empty()) return;
  // Junk must not keep a working leg waiting.
  if (legs_.size() == 1 || chunk.bytes[0] == ts::kSyncByte ||
      ts::could_be_transport_stream(chunk.bytes)) {
    const bool was_silent = now > leg.heard_ + silence_of(leg);
    if (was_silent) leg.heard_since_ = chunk.arrived;
    if (was_silent || chunk.join == Join::kNewSender) leg.lane_.time->note_away();
    leg.heard_ = now;
    leg.lane_.works_until = now + silence_of(leg);
  }
  Datagram datagram = leg.pictures_.add(now, std::move(chunk), legs_.size() > 1);
  leg.is_joint_stale_ |= !datagram.starts.empty();
  if (!datagram.starts.empty()) {
    const Ledger::Entry& picture = leg.pictures_.ledger().entries().back();
    measure(leg, picture);
    // An encoder's next run may be the very one that its last was told apart from.
    if ((picture.is_seam || picture.has_new_sender()) && !picture.recurs) {
      for (auto& [id, joint] : leg.joints_) joint.is_told_apart = false;
      leg.run_began_ = picture.number;
    }
  }
  merge_.add(leg.lane_, std::move(datagram));
  // A clip that starts again brings the same datagrams too, but the ledger lets that go on.
  if (merge_.can_tie(leg.lane_) && ask(leg).verdict == kWait) merge_.tie(leg.lane_);
  trim(now, leg);
}

void LegChooser::measure(Leg& leg, const Ledger::Entry& picture) {
  if (legs_.size() == 1 || !picture.id.stamp) return;
  leg.pictures_.ledger().for_each_with(picture.id.head, [&](const Ledger::Entry& entry) {
    if (&entry == &picture) return;
    leg.recurred_at_ = picture.time;
    leg.round_ = picture.time - entry.time;
  });
  const auto round_of = [&picture](const Leg& any) {
    return any.recurred_at_ > picture.time - Ledger::kMemory ? any.round_ : kForever;
  };
  LegTimes& times = merge_.times();
  for (Leg& other : legs_) {
    const bool is_reference = leg.lane_.time == times.reference();
    if (is_reference == (other.lane_.time == times.reference())) continue;
    const Ledger& others = other.pictures_.ledger();
    std::optional<LocalTime> earlier;
    bool is_from_burst = false;
    others.for_each_with(picture.id.restamped(leg.joint_.restamp - other.joint_.restamp).head,
                         [&](const Ledger::Entry& entry) {
                           earlier = entry.time;
                           is_from_burst = is_in_burst(others, entry) ||
                                           is_in_burst(leg.pictures_.ledger(), picture);
                         });
    // In a loop, a leg that is behind has had the picture in the round before.
    const LegTimes::Leg& own = *leg.lane_.time;
    const Duration expected =
        own.stream == other.lane_.time->stream ? other.lane_.time->shift - own.shift : 0s;
    if (!earlier || picture.time - *earlier > Ledger::kMostLag) continue;
    const LegMerge::Lane& lane = (is_reference ? other : leg).lane_;
    const LocalTime in_lane = is_reference ? *earlier : picture.time;
    const LocalTime in_reference = is_reference ? picture.time : *earlier;
    if (std::chrono::abs(picture.time - *earlier - expected) >
        std::min(round_of(other), round_of(leg)) / 2) {
      times.measure_other_round(*lane.time, in_lane, in_reference);
    } else {
      times.measure(*lane.time, in_lane, in_reference, lane.offset && LegMerge::is_trusted(lane),
                    is_from_burst);
    }
  }
}

void LegChooser::trim(LocalTime now, Leg& leg) {
  LegMerge::Lane& lane = leg.lane_;
  while (lane.waiting_bytes > kMostWaitingBytes) LegMerge::drop_first_waiting(lane);
  if (now < leg.trimmed_at_ + kKeptFor || (leg.lane_.offset && legs_.size() == 1)) return;
  leg.trimmed_at_ = now;
  const Duration kept_for = ask(leg).may_be_ahead ? Ledger::kMemory : kKeptFor;
  while (!lane.waiting.empty() && lane.waiting.front().added < now - kept_for)
    LegMerge::drop_first_waiting(lane);
}

const Joint& LegChooser::ask(Leg& leg) {
  if (!std::exchange(leg.is_joint_stale_, false)) return leg.joint_;
  std::erase_if(leg.joints_, [this](const auto& one) { return !streams_.contains(one.first); });
  const Ledger& own = leg.pictures_.ledger();
  std::optional<StreamId> home = std::exchange(leg.home_, std::nullopt);
  if (leg.joint_.pair && leg.joint_.pair->copy < leg.run_began_) home.reset();
  leg.joint_ = join({}, own);
  bool waits = leg.joint_.verdict == kWait;
  Ledger::Number first = 0;
  for (auto& [id, stream] : streams_) {
    if (stream.is_slate != leg.is_slate) continue;
    complete_last(stream);
    Joint& joint = leg.joints_[id];
    joint.is_told_apart |= !joint.pair && home && stream.strangers.contains(*home);
    joint = join_any_muxer(stream.ledger, own, joint);
    waits |= joint.verdict == kWait;
    first = std::max(first, joint.first);
    if (joint.pair && leg.home_ != stream_) leg.home_ = id;
    if (leg.home_ ? leg.home_ == id : id == stream_) leg.joint_ = joint;
  }
  if (leg.joint_.verdict == kNext && first > leg.joint_.first) leg.joint_.verdict = kGap;
  if (waits) leg.joint_.verdict = kWait;
  leg.joint_.first = first;
  leg.joint_.may_be_ahead &= leg.home_.value_or(stream_) == stream_;
  return leg.joint_;
}

bool LegChooser::is_placed(const Leg& leg) const {
  return (leg.lane_.offset && LegMerge::is_trusted(leg.lane_)) || leg.home_ == stream_;
}

std::optional<Duration> LegChooser::shift_of(const Leg& leg) const {
  const LegTimes::Leg& time = *leg.lane_.time;
  return stream_ != 0 && time.stream == stream_ ? std::optional(time.shift) : std::nullopt;
}

bool LegChooser::keeps_times(const Leg& leg) const {
  return &leg == on_air_ || (is_placed(leg) && is_timed(leg) &&
                             leg.lane_.time->shift >= -merge_.times().most_kept_lag());
}

bool LegChooser::is_fallback(const Leg& leg) const {
  return !streams_.empty() && !is_placed(leg) && leg.joint_.verdict != kWait &&
         !leg.joint_.may_be_ahead && leg.heard_ > leg.heard_since_ + kKeptFor;
}

std::vector<LegChooser::Leg*> LegChooser::by_rank() {
  std::vector<Leg*> all;
  for (Leg& leg : legs_) all.push_back(&leg);
  std::ranges::stable_sort(all, {}, [](const Leg* leg) { return leg->rank.value_or(SIZE_MAX); });
  return all;
}

void LegChooser::advance(LocalTime now, InputSink& sink) {
  merge_.times().set_company(sink.company());
  for (bool has_passed_on = true; std::exchange(has_passed_on, false);) {
    if (!merge_.works(now)) replace_silent(now);
    while (const LegMerge::Lane* lane = merge_.next(now)) {
      pass_on(now, *std::ranges::find(legs_, lane, [](const Leg& leg) { return &leg.lane_; }),
              sink);
      has_passed_on = true;
    }
  }
  forget_closed();
  if (const Duration lag = merge_.longest_kept_lag(now); lag > 0s)
    sink.expect_more(handed_over_at_ + lag);
  // What the merge holds for another leg's sake is no silence of the encoder.
  if (merge_.next_wake() != kNever) sink.expect_more(merge_.next_wake());
}

void LegChooser::replace_silent(LocalTime now) {
  merge_.untie_untrusted();
  if (std::ranges::all_of(legs_, [](const Leg& leg) { return leg.lane_.waiting.empty(); })) return;
  // The tables of a slate's next round would come after a keyframe that is waiting, and delay it.
  if (const auto next =
          on_air_ != nullptr && on_air_->is_slate ? successor(now, *on_air_) : std::nullopt)
    return lead_with(*next->leg, next->start, picture_time_);
  std::vector<Leg*> legs = by_rank();
  std::erase_if(legs, [&](const Leg* leg) { return awaits_mender(now, *leg); });
  for (Leg* leg : legs) {
    if (!leg->lane_.waiting.empty() && go_on_with_same_sender(*leg)) return;
  }
  // The stream on air is better than another, and its next picture better than a later one.
  for (const Joint::Verdict verdict : {kNext, kGap, kCut}) {
    for (Leg* leg : legs) {
      if (leg->lane_.waiting.empty()) continue;
      const bool fits = verdict == kCut || (ask(*leg).verdict == verdict && is_placed(*leg));
      if (fits && take_over_in_silence(now, *leg)) return;
    }
  }
}

// A slower leg is untied by each hole that has gone on air. It can only be tied again, or take
// over, if the stream waits for it at the next.
bool LegChooser::awaits_mender(LocalTime now, const Leg& leg) {
  if (&leg != on_air_ || leg.lane_.waiting.empty()) return false;
  const Datagram& first = leg.lane_.waiting.front();
  return first.has_slipped && std::ranges::any_of(legs_, [&](Leg& other) {
           const Duration lag = -merge_.times().shift_of(*other.lane_.time);
           return &other != &leg && now < other.lane_.works_until && lag > 0s &&
                  now < first.added + leg.lane_.time->shift + lag + kMostOverlap &&
                  ask(other).pair && other.home_ == stream_;
         });
}

// Nothing has gone on air since its last datagram, so there is nothing to ask.
bool LegChooser::go_on_with_same_sender(Leg& leg) {
  const Datagram& first = leg.lane_.waiting.front();
  const auto lost = static_cast<std::int64_t>(first.chunk.lost);
  if (&leg != on_air_ || leg.last_count_ != first.count - lost - 1 ||
      first.chunk.join == Join::kNewSender)
    return false;
  largest_datagram_ = std::max(largest_datagram_, first.chunk.bytes.size());
  const size_t datagrams = first.chunk.lost + (first.chunk.join == Join::kRenumbered ? 1 : 0);
  handover_ = {.lost_bytes = first.chunk.join == Join::kAfterLoss ? InputSink::kUnknownLoss
                                                                  : datagrams * largest_datagram_};
  merge_.lead_with(leg.lane_, false);
  return true;
}

bool LegChooser::take_over_in_silence(LocalTime now, Leg& leg) {
  const Datagram& first = leg.lane_.waiting.front();
  const Joint& joint = ask(leg);
  const bool is_own = &leg == on_air_ || leg.home_ == stream_;
  const LocalTime silent_at = handed_over_at_ + (on_air_ != nullptr ? silence_of(*on_air_) : 0s);
  // A file is there at once, so at the start it gives the legs before it their time to be heard.
  if (leg.is_slate && leg.rank > 0 && streams_.empty() && now < leg.heard_since_ + kSilence)
    return false;
  // A fallback that stops with the others has nothing to add.
  if (!is_own &&
      (now < silent_at || (leg.heard_ < silent_at && first.chunk.join != Join::kNewSender)))
    return false;

  // Another stream is taken as it is now, and the stream on air from where it was left.
  LocalTime recent = std::max(first.added >= last_time_ - kMostOverlap ? first.added : last_time_,
                              now - (2 * kSilence));
  // A leg that has waited for a closed one's backlog has had no picture in common with it.
  if (joint.may_be_ahead && on_air_ == nullptr && picture_held_ > kSilence)
    recent = std::min(recent, closed_at_);
  // But what has grown old beyond a hole, while in doubt, would delay all that follows.
  const Duration oldest = std::clamp(slack_ / 4 * 3, kSilence + kMostOverlap, Ledger::kMemory);
  const LocalTime in_time = joint.verdict == kNext
                                ? kLongAgo
                                : now - oldest - std::max<Duration>(leg.lane_.time->shift, 0s);
  const Start* start =
      joint.verdict == kWait ? nullptr : first_start(leg, is_own ? in_time : recent, false);
  if (start == nullptr) return take_over_without_pictures(now, leg);
  if (awaits_slower_leg(now, leg)) return false;
  const Duration longest_ago = std::max(kSilence + kMostOverlap, merge_.times().slack());
  // After a gap, or in a new run, a held leg's first picture may have come before the last on air.
  const Duration step =
      is_own && joint.verdict != kNext ? std::min(leg.pictures_.period(), kMostOverlap) : 0s;
  lead_with(leg, *start, std::max(now - longest_ago, picture_time_ + step));
  return true;
}

// Across a restart nothing says how much a leg has lost, but a slower one may yet bring it.
bool LegChooser::awaits_slower_leg(LocalTime now, Leg& leg) {
  const Joint& joint = ask(leg);
  const Ledger::Entry* first = leg.pictures_.ledger().find(joint.first);
  if (joint.verdict != kCut || leg.home_ != stream_ || first == nullptr || first->id.keyframe)
    return false;
  return std::ranges::any_of(legs_, [&](Leg& other) {
    // It falls silent itself when it comes to the restart.
    const bool may_bring_it =
        now < other.lane_.works_until ||
        (other.heard_ > first->time && now < first->time + leg.lane_.time->shift);
    return may_bring_it && ask(other).verdict == kWait && other.home_ == stream_;
  });
}

std::optional<size_t> LegChooser::count_aired(LocalTime now, const Leg& leg) {
  const std::deque<Datagram>& waiting = leg.lane_.waiting;
  size_t first_new = waiting.size();
  for (size_t index = waiting.size(); index-- > 0 && waiting[index].added > now - kKeptFor;) {
    const std::optional<bool> has_aired = aired_.has(now, waiting[index].chunk.bytes);
    if (has_aired == true) return first_new;
    if (has_aired == false) first_new = index;
  }
  return std::nullopt;
}

// Unless its sound has been on air, there is nothing to place it by, and the framer can say what it
// is.
bool LegChooser::take_over_without_pictures(LocalTime now, Leg& leg) {
  if (const std::optional<size_t> aired = &leg != on_air_ ? count_aired(now, leg) : std::nullopt) {
    const bool had_pictures = last_time_ < picture_time_ + silence_of(leg);
    if (had_pictures || aired == leg.lane_.waiting.size()) return false;
    for (size_t count = 0; count < *aired; ++count) LegMerge::drop_first_waiting(leg.lane_);
    lead_with(leg, std::nullopt, last_time_);
    return true;
  }
  if (leg.pictures_.has_pictures(leg.heard_) || leg.heard_ < last_time_) return false;
  // One that stopped with the stream on air has nothing to add.
  if (&leg != on_air_ && leg.heard_ < handed_over_at_ + kMostOverlap) return false;
  std::deque<Datagram>& waiting = leg.lane_.waiting;
  const auto is_of_past = [](const Datagram& datagram) {
    return !datagram.starts.empty() || datagram.chunk.join == Join::kNewSender;
  };
  auto first = std::ranges::find_if(std::views::reverse(waiting), is_of_past).base();
  if (first != waiting.begin() && std::prev(first)->starts.empty()) --first;
  if (first == waiting.end() || (handed_over_at_ != kLongAgo && now < first->added + kSilence))
    return false;
  for (auto count = first - waiting.begin(); count > 0; --count)
    LegMerge::drop_first_waiting(leg.lane_);
  lead_with(leg, std::nullopt, kLongAgo);
  return true;
}

std::optional<LegChooser::Successor> LegChooser::successor(LocalTime now, const Leg& playing) {
  if (legs_.size() == 1) return std::nullopt;
  for (Leg* leg : by_rank()) {
    if (!leg->rank || leg->lane_.offset || !leg->lane_.ready.empty()) {
      if (now < leg->lane_.works_until || !leg->lane_.ready.empty()) break;
      continue;
    }
    if (leg->lane_.waiting.empty() || now >= leg->lane_.works_until) continue;
    if (const Start* start = start_beside_working(now, *leg, playing))
      return Successor{leg, *start};
    // A slip has untied it, but it still works.
    if (leg == &playing) break;
  }
  return std::nullopt;
}

const Start* LegChooser::start_beside_working(LocalTime now, Leg& leg, const Leg& playing) {
  const Joint& joint = ask(leg);
  const bool is_steady = now >= leg.heard_since_ + LegTimes::kSteadyFor || !playing.rank;
  // Another stream has only filled the pause before a slow leg came to where its own had ended.
  const bool resumes = leg.home_ != stream_;
  // While one of several programs repeats, a new leg may have been paired with the wrong round.
  if (const auto stream = streams_.find(stream_);
      !resumes && playing.rank && leg.pictures_.has_several_programs() &&
      stream != streams_.end() && stream->second.ledger.entries().back().recurs &&
      leg.heard_since_ > now - Ledger::kMostLag)
    return nullptr;
  if (joint.verdict == kNext && (resumes || is_steady)) {
    const Start* start = first_start(leg, resumes ? now - kSilence : kLongAgo, false);
    if (start != nullptr && start->number == joint.first) {
      // Raw UDP may have lost the pictures that its stamps skip, and the working leg have them.
      const bool may_lack_some = !resumes && leg.lane_.waiting.front().chunk.may_hide_loss &&
                                 leg.pictures_.ledger().find(start->number)->hole > 0s;
      return may_lack_some ? nullptr : start;
    }
  }
  if (joint.verdict == kWait || joint.may_be_ahead || !is_steady) return nullptr;
  // A slower leg's keyframe is older on its line than what is on air, and would delay that line.
  const auto is_faster = [&](const Leg& other) {
    return now < other.lane_.works_until && other.rank && other.home_ == leg.home_ &&
           other.heard_since_ < leg.heard_since_ + LegTimes::kSteadyFor &&
           other.lane_.time->shift > leg.lane_.time->shift + kSameMoment;
  };
  if (resumes && leg.home_ && std::ranges::any_of(legs_, is_faster)) return nullptr;
  const bool awaits_keyframe = leg.pictures_.has_keyframes(now);
  // A picture on air that comes a little late must not hide a keyframe from just after the last.
  const Duration period = playing.pictures_.period();
  const Start* start = first_start(
      leg, std::clamp(picture_passed_at_, now - (2 * period), now - period), awaits_keyframe);
  // It may have waited in its transport since before the last picture on air.
  const bool is_past = start != nullptr && leg.pictures_.ledger().find(start->number)->time <
                                               picture_time_ - kSameMoment;
  return is_past ? nullptr : start;
}

const Start* LegChooser::first_start(const Leg& leg, LocalTime since, bool keyframe) {
  const std::deque<Datagram>& waiting = leg.lane_.waiting;
  for (auto at = std::ranges::lower_bound(waiting, since, {}, &Datagram::added);
       at != waiting.end(); ++at) {
    for (const Start& start : at->starts) {
      const Ledger::Entry* picture = leg.pictures_.ledger().find(start.number);
      if (start.number >= leg.joint_.first && start.position >= waiting.front().position &&
          picture != nullptr && (!keyframe || picture->id.keyframe))
        return &start;
    }
  }
  return nullptr;
}

size_t LegChooser::skipped_before(const Leg& leg, const Ledger::Entry& first) const {
  const Joint& joint = leg.joint_;
  if (!joint.pair || joint.verdict != kCut || leg.home_ != stream_) return 0;
  return passed_over(leg.lane_.waiting, leg.pictures_.ledger(), *joint.pair, first.number);
}

// Only the stamp of its next picture has shown a loss, and the framer will not see that.
bool LegChooser::may_have_spliced() const {
  if (on_air_ == nullptr || on_air_->lane_.waiting.empty()) return false;
  const Datagram& next = on_air_->lane_.waiting.front();
  return next.has_slipped && next.may_have_slipped_earlier;
}

// Until its tables came, a leg may have brought what has aired, and that passed for no picture.
bool LegChooser::opens_with_aired(const Leg& leg, std::optional<std::int64_t> opening,
                                  std::uint64_t position, const Ledger::Entry& first) {
  if (!opening || first.link == Link::kNewStream) return false;
  return std::ranges::any_of(leg.lane_.waiting, [&](const Datagram& early) {
    const ByteView bytes = early.chunk.bytes;
    return early.count >= opening && early.position < position &&
           aired_.has(early.added,
                      bytes.first(std::min(bytes.size(), position - early.position))) == true;
  });
}

LegChooser::Handover LegChooser::handover_to(Leg& leg, std::optional<Start> start) {
  std::deque<Datagram>& waiting = leg.lane_.waiting;
  const Joint& joint = leg.joint_;
  const bool is_same = start && leg.home_ == stream_ && joint.verdict != kCut;
  InputSender sender{
      .under_way = true,
      .may_hide_loss = waiting.back().chunk.may_hide_loss,
      .is_same_stream = is_same,
      .stamps_later = leg.home_ == stream_ && streams_.contains(stream_)
                          ? ts::to_duration(streams_.at(stream_).restamp - joint.restamp)
                          : 0s,
      .spoils_picture = may_have_spliced(),
      .comes_sooner = std::exchange(leg.comes_sooner, {}),
      .slack = slack_,
      .is_slate = leg.is_slate};
  const std::uint64_t position = start ? start->position : waiting.front().position;
  const Ledger::Number number = start ? start->number : 0;

  // The leg itself may show that one sender ran on across a loss, though its stamps began again.
  const Ledger::Entry* picture = start ? leg.pictures_.ledger().find(number) : nullptr;
  bool is_seam = false;
  if (picture != nullptr) {
    sender.is_same_stream |= leg.home_ == stream_ && picture->link == Link::kAfterLoss;
    sender.skipped_frames = skipped_before(leg, *picture);
    is_seam = picture->is_seam;
  }
  // A sender that is taken from its first picture keeps the tables that it opens with.
  auto [opening, previous] = what_precedes(waiting, position, is_seam);
  if (picture != nullptr && opens_with_aired(leg, opening, position, *picture)) opening.reset();
  const bool is_next = is_same && joint.verdict == kNext && number == joint.first;
  const bool is_whole = is_next && link_ == Link::kFollows && previous &&
                        position_ - picture_position_ == position - *previous;
  link_ = is_next ? Link::kFollows : Link::kNewSender;
  drop_before(leg.lane_, opening, position);
  Datagram& first = waiting.front();
  if (opening) {
    sender.under_way = first.chunk.under_way;
    sender.is_same_stream |= first.chunk.is_same_stream && &leg == on_air_;
    sender.skipped_frames = first.chunk.skipped_frames;
    return {.sender = sender};
  }
  if (position > first.position) first = split(first, position);
  for (Datagram& datagram : waiting)
    std::erase_if(datagram.starts, [&](const Start& any) { return any.position < position; });

  // Without stamps, the pause before the next picture would be counted as a loss.
  if (is_next && (!is_whole || joint.is_remuxed) && !leg.pictures_.is_stamped()) {
    sender.is_same_stream = false;
    return {.sender = sender};
  }
  // A picture that went on after a pause may end in a later one's tail, even if its size is right.
  if (sender.spoils_picture && last_time_ > picture_time_ + (leg.pictures_.period() * 3 / 2))
    return {.sender = sender};
  if (!is_same || joint.is_remuxed || !(is_next || &leg == on_air_)) return {.sender = sender};
  return {.lost_bytes = is_whole ? 0 : InputSink::kUnknownLoss};
}

void LegChooser::lead_with(Leg& leg, std::optional<Start> start, LocalTime not_before) {
  merge_.untie_all();
  if (start) leg.cleared_ = start->number;
  handover_ = handover_to(leg, start);
  has_new_leader_ = true;
  const bool is_on_line = leg.lane_.time->stream == stream_;
  if (leg.home_ || &leg != on_air_) stream_ = leg.home_ ? *leg.home_ : ++last_stream_;

  const Datagram& first = leg.lane_.waiting.front();
  merge_.times().lead_with(first.added, *leg.lane_.time, stream_, not_before - first.added);
  if (handover_->sender && !is_on_line)
    handover_->sender->comes_sooner +=
        std::max<Duration>(picture_held_ - leg.lane_.time->shift, 0s);
  for (Leg& any : legs_) {
    if (const std::optional<Duration> shift = std::exchange(any.inherited_shift, std::nullopt))
      std::tie(any.lane_.time->shift, any.lane_.time->stream) = std::pair(*shift, stream_);
  }
  const bool opens = first.chunk.join != Join::kFollows && handover_->sender && !leg.is_slate;
  on_air_ = &leg;
  merge_.lead_with(leg.lane_, opens);
}

// What a leg brings next with no break in it always passes, so loops and restarts need no rule.
bool LegChooser::has_passed(LocalTime now, Leg& leg, const Start& start) {
  const Ledger::Entry* picture = leg.pictures_.ledger().find(start.number);
  if (picture == nullptr || leg.cleared_ >= start.number) return false;
  if (picture->opens_round && legs_.size() == 1) return false;
  // One program may go back while the others go on, and the frame holds them all.
  if (!picture->has_new_sender() && leg.pictures_.has_several_programs()) return false;
  if (!picture->is_seam && !picture->has_new_sender()) {
    const auto stream = streams_.find(stream_);
    if (stream == streams_.end()) return false;
    bool is_known = false;
    stream->second.ledger.for_each_with(picture->id.restamped(stream->second.restamp).head,
                                        [&](const Ledger::Entry& entry) {
                                          is_known = entry.time > picture_time_ - Ledger::kMemory;
                                        });
    // Counts that were tied may have slipped, as between legs whose datagrams differ in size.
    if (is_known && !picture->recurs && picture->id.stamp && legs_.size() > 1 &&
        !stream->second.ledger.entries().back().recurs)
      return true;
    if (!is_known || picture->step > 0s) return false;
  }
  const Joint& joint = ask(leg);
  return joint.verdict == kWait || joint.first > start.number ||
         (picture->hole > 0s && awaits_slower_leg(now, leg));
}

void LegChooser::note_losses_before(Leg& leg, const Datagram& datagram) {
  if (std::exchange(on_air_, &leg) != &leg || leg.last_count_ != datagram.count - 1 ||
      has_new_leader_)
    on_air_from_ = datagram.position;
  leg.last_count_ = datagram.count;
  // The framer learns each sender's counters afresh, but the leg has followed them all along.
  if (handover_ && handover_->sender) {
    sender_since_ = datagram.chunk.arrived;
  } else if (datagram.loss_after >= on_air_from_ &&
             datagram.shown_loss > handover_.value_or(Handover{}).lost_bytes &&
             last_time_ < sender_since_ + kLearntIn) {
    handover_ = {.lost_bytes = datagram.shown_loss};
  }
  if (datagram.chunk.lost > 0 || (handover_ && handover_->lost_bytes > 0))
    link_ = std::max(link_, Link::kAfterLoss);
}

void LegChooser::pass_on(LocalTime now, Leg& leg, InputSink& sink) {
  Datagram datagram = merge_.take(leg.lane_);
  // A reload may have closed the leg on air. This one is tied to it, and takes its role.
  const Leg& playing = on_air_ != nullptr ? *on_air_ : leg;
  // What lies beyond a hole must not go on air before another leg's pictures from within it.
  if (const auto next =
          datagram.chunk.lost > 0 && !handover_ ? successor(now, playing) : std::nullopt;
      next && next->leg->joint_.verdict == kNext && next->leg->lane_.time->is_timed()) {
    link_ = std::max(link_, Link::kAfterLoss);
    merge_.put_back(leg.lane_, std::move(datagram));
    return lead_with(*next->leg, next->start, picture_time_);
  }
  note_losses_before(leg, datagram);
  for (const Start& start : datagram.starts) {
    const bool goes_back = has_passed(now, leg, start);
    const std::optional<Successor> next =
        goes_back || handover_ ? std::nullopt : successor(now, leg);
    if (!goes_back && !next) {
      admit(leg, start.number, datagram.chunk.arrived);
      picture_time_ = datagram.chunk.arrived;
      picture_passed_at_ = now;
      picture_held_ = leg.lane_.time->shift;
      picture_position_ = position_ + start.position - datagram.position;
      continue;
    }
    // If the counter runs on into the old picture, the open one has taken in another's tail.
    const bool is_spliced = goes_back && link_ == Link::kFollows && leg.pictures_.counts_on();
    Datagram rest = split(datagram, start.position);
    hand_over(now, datagram.chunk, sink);
    if (is_spliced)
      sink.handle_restart(now, {.may_hide_loss = rest.chunk.may_hide_loss, .spoils_picture = true});
    leg.last_count_.reset();
    merge_.put_back(leg.lane_, std::move(rest));
    if (!next) return;
    const bool is_on_line = next->leg->home_ != stream_ || next->leg->lane_.time->is_timed();
    lead_with(*next->leg, next->start, is_on_line ? picture_time_ : now);
    return;
  }
  hand_over(now, datagram.chunk, sink);
}

void LegChooser::hand_over(LocalTime now, const Chunk& chunk, InputSink& sink) {
  const Handover handover = std::exchange(handover_, std::nullopt).value_or(Handover{});
  if (handover.sender) {
    largest_datagram_ = 0;
    sink.handle_restart(now, *handover.sender);
    may_hide_loss_ = handover.sender->may_hide_loss;
  }
  if (merge_.times().take_pause()) sink.forget_arrivals();
  if (chunk.may_hide_loss && !std::exchange(may_hide_loss_, true)) sink.expect_hidden_loss();
  largest_datagram_ = std::max({largest_datagram_, chunk.bytes.size(), 7 * ts::kPacketBytes});
  const size_t lost_bytes = handover.lost_bytes + (chunk.lost * largest_datagram_);
  if (lost_bytes > 0) sink.handle_loss(now, std::min(lost_bytes, InputSink::kUnknownLoss));
  if (chunk.bytes.empty()) return;
  sink.handle_bytes(now, chunk.arrived, chunk.bytes, chunk.doubt);
  if (legs_.size() > 1) aired_.add(now, chunk.bytes);
  position_ += chunk.bytes.size();
  last_time_ = chunk.arrived;
  handed_over_at_ = now;
}

void LegChooser::admit(Leg& leg, Ledger::Number number, LocalTime time) {
  const Ledger::Entry* picture = leg.pictures_.ledger().find(number);
  if (picture == nullptr) return;
  Stream& stream = streams_[stream_];
  complete_last(stream);
  const Ledger::Entries& entries = stream.ledger.entries();
  const Ledger::Number next = entries.empty() ? 0 : entries.back().number + 1;
  // A gateway that numbers afresh may have become another sender.
  const bool is_new = link_ != Link::kFollows && picture->has_new_sender();
  const Link link = std::exchange(link_, Link::kFollows);
  Joint& own = leg.joints_[stream_];
  // A leg that is merged with the last has its muxer.
  if (std::exchange(has_new_leader_, false)) stream.restamp = own.restamp;
  stream.ledger.add({.number = next,
                     .time = time,
                     .id = picture->id.restamped(stream.restamp),
                     .link = is_new ? picture->link : link});
  stream.is_slate = leg.is_slate;
  stream.leg = &leg;
  stream.number_in_leg = number;
  own.note_admitted(next, number, picture->time - time);
  own.restamp = stream.restamp;
  leg.home_ = stream_;
  for (const auto& [id, joint] : leg.joints_) {
    if (joint.is_told_apart) stream.strangers.insert(id);
  }
  std::erase_if(stream.strangers, [this](StreamId id) { return !streams_.contains(id); });
  for (Leg& any : legs_) any.is_joint_stale_ = true;
  std::erase_if(streams_, [time](const auto& one) {
    return one.second.ledger.entries().back().time < time - (2 * Ledger::kMemory);
  });
}

void LegChooser::complete_last(Stream& stream) {
  if (stream.leg == nullptr) return;
  const Ledger::Entry* picture = stream.leg->pictures_.ledger().find(stream.number_in_leg);
  if (picture == nullptr || picture->is_open) return;
  Ledger::Picture last = stream.ledger.entries().back();
  last.id = picture->id.restamped(stream.restamp);
  stream.ledger.add(last);
  stream.leg = nullptr;
}

}  // namespace lockstep::io
