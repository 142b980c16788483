#include "core/hls/channel_marks.h"

#include "core/base/message.h"
#include "core/base/random.h"
#include "core/hls/playlist.h"

namespace lockstep {
namespace {

/// Segments last longer than half a second, so this is above any count that has run on since an
/// earlier date.
std::uint32_t count_at(UtcTime date) {
  constexpr UtcTime kStartOf2020{1'577'836'800s};
  return static_cast<std::uint32_t>((std::max(date, kStartOf2020) - kStartOf2020) / 500ms);
}

}  // namespace

void ChannelMarks::cut(const Frame& frame, const Marks& marks, std::optional<UtcTime> count_from) {
  Marks next;
  if (last_) {
    next = last_->marks;
    number_lead_ = last_->number + 1 - frame.number;
    stamp_lead_ = last_->stamp - frame.stamp;
    if (next.in_segment()) {
      const auto span = std::chrono::round<StreamTime>(std::clamp<Duration>(last_->span, 1ms, 1s));
      ++next.segment;
      ++next.discontinuities;
      next.previous = {next.tag, std::min<StreamTime>(next.position + span, kLongestSegment), true};
    }
  }
  leads_.first = marks.segment + (marks.opens_segment() || !marks.in_segment() ? 0 : 1);
  leads_.previous = next.previous;
  if (count_from)
    next.segment = next.discontinuities = std::max(count_at(*count_from), next.segment);
  leads_.segments = next.segment - leads_.first;
  leads_.discontinuities = next.discontinuities - marks.discontinuities;
}

bool ChannelMarks::begin_turn(const Frame& frame, const Marks& marks, Step step,
                              const Twins& twins) {
  const bool is_exact = step == Step::kCountAfresh || (step == Step::kCut && last_);
  const auto told =
      std::ranges::find_if(twins.words, [&](const Leads& its) { return its.turn.is(turn_); });
  const bool is_told = !is_exact && told != twins.words.end();
  wait_ -= std::max(frame.traits.span, kSameMoment);
  // A twin that is idle is about to cut too, and may have counts that run on.
  const bool may_be_told =
      twins.may_answer || (!last_ && !twins.words.empty() && step != Step::kJoinAfresh);
  if (!is_exact && !is_told && may_be_told && wait_ > 0s) return false;

  // A count from today's date would be above the twin's, and make that one leap.
  const bool runs_on = is_told || (last_ && (step == Step::kCut || step == Step::kJoin));
  if (step != Step::kCut) leads_.may_differ_from_twin = !is_exact;
  const UtcTime date = step == Step::kJoinAfresh ? turn_.at : frame.capture_utc;
  cut(frame, marks, runs_on ? std::nullopt : std::optional(date));
  if (is_told && !last_) leads_ = *told;
  return true;
}

// No count may step back, so the higher stands.
void ChannelMarks::follow(const Leads& its) {
  leads_.may_differ_from_twin = false;
  if (static_cast<std::int32_t>(its.discontinuities - leads_.discontinuities) > 0)
    leads_.discontinuities = its.discontinuities;
  if (static_cast<std::int32_t>(its.segments - leads_.segments) <= 0) return;
  leads_.segments = its.segments;
  leads_.first = its.first;
  leads_.previous = its.previous;
  // After a hole longer than any part, the packager takes no part beside it for whole.
  number_lead_ += Marks::kUncounted;
}

std::optional<ChannelMarks::Leads> ChannelMarks::word() const {
  if (leads_.turn.feed.empty() || awaited_) return std::nullopt;
  Leads word = leads_;
  if (!turn_.feed.empty()) word.turn = turn_;
  return word;
}

std::optional<Frame> ChannelMarks::remark(Frame frame, const Turn& turn, Step step,
                                          const Twins& twins) {
  Marks marks = marks_of(frame).value_or(Marks{});
  const bool is_new =
      last_ ? step != Step::kGoOn && !leads_.turn.is(turn) : !leads_.turn.is_part_of(turn);
  if (is_new && !last_ && turn.at == UtcTime{}) {
    // The channel's first feed has had no cut, so edges agree on its counts whenever they start.
    leads_ = {};
  } else if (is_new && !(awaited_ && turn_.is(turn))) {
    awaited_ = step;
    wait_ = kWaitForTwin;
  }
  turn_ = turn;
  if (awaited_) {
    if (!begin_turn(frame, marks, *awaited_, twins)) return std::nullopt;
    awaited_.reset();
    frame.traits.discontinuity = true;
    marks.skip = Marks::Skip::kNone;
  }
  if (!leads_.turn.is_part_of(turn)) leads_.turn = turn;
  for (const Leads& its : twins.words) {
    if (its.turn.is(turn)) follow(its);
  }

  // Twins that have come to count differently must not give one name to two contents.
  const auto variant = static_cast<std::uint32_t>(mix(leads_.segments));
  marks.tag = varied(marks.tag, variant);
  marks.previous.tag = varied(marks.previous.tag, variant);
  if (marks.segment + 1 == leads_.first) {
    marks = {.segment = leads_.first,
             .discontinuities = marks.discontinuities,
             .target_seconds = marks.target_seconds};
  }
  if (marks.segment == leads_.first) marks.previous = leads_.previous;
  marks.segment += leads_.segments;
  marks.discontinuities += leads_.discontinuities;
  frame.marks = encode_body(marks);
  frame.number += number_lead_;
  frame.stamp += stamp_lead_;
  last_ = {marks, frame.number, frame.stamp, frame.traits.span};
  return frame;
}

}  // namespace lockstep
