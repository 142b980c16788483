#include "core/egress/channel_numbering.h"

#include "core/base/message.h"
#include "core/base/random.h"
#include "core/marks/marks.h"

namespace lockstep {
namespace {

using enum Switcher::Verdict;
using enum ChannelNumbering::Standing;

/// A twin has so many frames' time to hear of an anchor.
constexpr FrameNumber kNoticeOfAnchor = 120;

std::int64_t apart(std::uint64_t from, std::uint64_t to) {
  return static_cast<std::int64_t>(to - from);
}

/// To `goal`, or if that lies behind, to the next count with its low 16 bits.
std::uint64_t way_forward(std::uint64_t from, std::uint64_t goal) {
  return apart(from, goal) >= 0 ? goal - from : static_cast<std::uint16_t>(goal - from);
}

std::uint64_t further(std::uint64_t one, std::uint64_t other) {
  return apart(one, other) > 0 ? other : one;
}

std::uint32_t stamp_of(UtcTime date) {
  using Stamps = std::chrono::duration<std::int64_t, StreamTime::period>;
  // A date in nanoseconds would overflow on the way.
  const auto rounded = std::chrono::floor<std::chrono::microseconds>(date.time_since_epoch());
  return static_cast<std::uint32_t>(std::chrono::floor<Stamps>(rounded).count());
}

}  // namespace

ChannelNumbering::Standing ChannelNumbering::standing() const {
  if (wait_ > 0s) return end_ ? kWaits : kWaitsWithNothing;
  if (leads_.may_differ_from_twin) return kGuessed;
  return is_by_agreement_ ? kAgreed : kSure;
}

ChannelNumbering::Leads ChannelNumbering::leads() const {
  // Those that it holds while it waits may be just short of the twin's, which is the worst guess.
  return wait_ > 0s ? Leads{.turn = leads_.turn, .may_differ_from_twin = true} : leads_;
}

ChannelNumbering::Word ChannelNumbering::word(bool is_idle) const {
  return {.turn = turn_.feed.empty() ? leads_.turn : turn_,
          .standing = standing(),
          .leads = {leads_.whole, leads_.paced},
          .anchor = anchor_,
          .is_idle = is_idle,
          .end = is_idle ? end_ : std::nullopt,
          .ahead_of_date = is_idle ? ahead_of_date_ : 0,
          .from = from_};
}

bool ChannelNumbering::learn_end(std::span<const Word> words) {
  const auto has_stopped = [&](const Word& word) {
    return word.is_idle && (!word.end || !end_ || word.turn.is(turn_));
  };
  if (words.empty() || !std::ranges::all_of(words, has_stopped)) return false;
  for (const Word& word : words) {
    if (word.end && end_) {
      end_ = {further(end_->whole, word.end->whole), further(end_->paced, word.end->paced)};
    } else if (word.end) {
      std::tie(end_, anchor_, ahead_of_date_) = std::tie(word.end, word.anchor, word.ahead_of_date);
    }
  }
  return end_.has_value();
}

void ChannelNumbering::aim_at(Counts leads) {
  if (end_ && wait_ <= 0s) {
    leads = {leads_.whole + way_forward(leads_.whole, leads.whole),
             leads_.paced + way_forward(leads_.paced, leads.paced)};
  }
  leads_.whole = leads.whole;
  leads_.paced = leads.paced;
}

void ChannelNumbering::begin_turn(const Frame& frame, const Turn& turn, Switcher::Choice choice,
                                  const Twins& twins) {
  running_on_.reset();
  from_ = choice.verdict == kCutsIn ? frame.first_datagram : 0;
  if (!end_ && leads_.turn.is_part_of(turn)) {
    // A restart does not turn a stored guess into knowledge.
    if (leads_.may_differ_from_twin && twins.may_answer) wait_ = kWaitForTwin;
    return;
  }
  // A turn can be over before twins have come together.
  const bool was_settled = wait_ <= 0s;
  const bool is_fresh = choice.joins_twins();
  const bool has_agreed = !is_fresh && was_settled && choice.verdict == kCutsIn &&
                          !choice.follows_last && learn_end(twins.words);
  if (!end_) {
    leads_ = {};
  } else {
    leads_.whole = end_->whole - frame.first_datagram;
    leads_.paced = end_->paced - (frame.first_packet / kRtpPackets);
  }
  if (choice.follows_pause || !end_) anchor_.reset();
  if (anchor_)
    anchor_ = {frame.timeline, 0, stamp_of(frame.capture_utc) + ahead_of_date_ - frame.stamp};

  wait_ = 0s;
  is_by_agreement_ = !is_fresh && (is_by_agreement_ || has_agreed);
  leads_.may_differ_from_twin &= twins.exist;
  if (!twins.exist || has_agreed || (end_ && was_settled && choice.follows_last && !is_fresh))
    return;
  leads_.may_differ_from_twin = !is_fresh;
  const bool is_answered =
      std::ranges::any_of(twins.words, [&](const Word& word) { return word.turn.is(turn); });
  // Unless the feed itself has only just begun, an idle twin may be making an exact cut right now.
  const bool may_be_alone =
      choice.verdict == kJoins && !frame.traits.discontinuity && !twins.words.empty();
  if (!is_fresh && (twins.may_answer || is_answered || may_be_alone)) {
    wait_ = kWaitForTwin;
  } else {
    leads_.whole = leads_.paced = 0;
  }
}

void ChannelNumbering::follow(const Word& word) {
  // Neither knows which numbers went out just before their start, so both wait their whole time.
  if (word.standing == kWaitsWithNothing && standing() == kWaitsWithNothing) return;
  const Counts furthest{further(leads_.whole, word.leads.whole),
                        further(leads_.paced, word.leads.paced)};
  const auto seem_alike = [](std::uint64_t one, std::uint64_t other) {
    return static_cast<std::uint16_t>(one - other) == 0;
  };
  if (std::max(word.standing, standing()) <= kWaits && word.standing != standing()) {
    // The one that has restarted may have sent more than the other before that.
    aim_at({});
  } else if (word.standing > standing()) {
    aim_at(word.leads);
  } else if (word.standing == standing() || (seem_alike(leads_.whole, word.leads.whole) &&
                                             seem_alike(leads_.paced, word.leads.paced))) {
    // FEC goes by the whole count, so twins agree on that too, though no header shows it.
    aim_at(furthest);
  }
  is_by_agreement_ = std::max(word.standing, standing()) < kSure;
  leads_.may_differ_from_twin = false;
  wait_ = 0s;
}

std::uint32_t ChannelNumbering::stamp_for(const Frame& frame, std::span<const Word> words) {
  const std::uint32_t by_date = stamp_of(frame.capture_utc);
  if (anchor_ && anchor_->timeline != frame.timeline) anchor_.reset();
  // A step of the source's date must not show in the stamps.
  const Duration offset = frame.capture_utc.time_since_epoch() - frame.capture.time_since_epoch();
  if (!anchor_ && running_on_ && running_on_->timeline == frame.timeline &&
      abs(offset - date_offset_) > kSameMoment)
    anchor_ = running_on_;
  date_offset_ = offset;
  running_on_ = {frame.timeline, frame.number, by_date - frame.stamp};
  for (const Word& word : words) {
    if (!word.turn.is(turn_)) continue;
    if (!anchor_) anchor_ = {frame.timeline, frame.number + kNoticeOfAnchor, by_date - frame.stamp};
    const std::optional<Anchor>& its = word.anchor;
    if (its && its->timeline == frame.timeline &&
        std::tie(its->from, its->lead) < std::tie(anchor_->from, anchor_->lead))
      anchor_ = its;
  }
  const std::uint32_t stamp =
      anchor_ && frame.number >= anchor_->from ? frame.stamp + anchor_->lead : by_date;
  ahead_of_date_ = stamp - by_date;
  return stamp;
}

std::optional<Frame> ChannelNumbering::renumber(Frame frame, const Turn& turn,
                                                Switcher::Choice choice, const Twins& twins) {
  // Twins compare their numbers all the time, so a switch to the feed that they have moves none.
  if (choice.verdict != kGoesOn && choice.verdict != kRenews)
    begin_turn(frame, turn, choice, twins);
  from_ = std::min(from_, frame.first_datagram);
  turn_ = {turn.at, turn.feed};
  if (!leads_.turn.is_part_of(turn)) leads_.turn = turn_;
  for (const Standing standing : {kSure, kAgreed, kGuessed, kWaits, kWaitsWithNothing}) {
    for (const Word& word : twins.words) {
      if (word.standing == standing && word.turn.is(turn)) follow(word);
    }
  }
  frame.stamp = stamp_for(frame, twins.words);
  // Such a frame, as of a replaced leader, would get a number from before the cut.
  const auto is_before_leads = [&](const Word& word) {
    return word.turn.is(turn) && frame.first_datagram < word.from;
  };
  if (!end_ && std::ranges::any_of(twins.words, is_before_leads)) return std::nullopt;
  if (wait_ > 0s) {
    wait_ -= std::max(frame.traits.span, kSameMoment);
    if (wait_ > 0s) return std::nullopt;
    leads_.whole = leads_.paced = 0;
  }

  frame.first_datagram += leads_.whole;
  frame.first_packet += leads_.paced * kRtpPackets;
  const size_t packets = frame.bytes.size() * kRtpPackets / kRtpPayloadBytes;
  end_ = {frame.first_datagram + datagrams_for(frame.bytes.size()),
          (frame.first_packet + packets + kRtpPackets - 1) / kRtpPackets};

  // By this, an output that restarts knows whether it goes on with the same count.
  frame.timeline = static_cast<TimelineId>(static_cast<std::uint64_t>(frame.timeline) ^
                                           mix(leads_.turn.at.time_since_epoch().count()));
  if (std::optional<Marks> marks = marks_of(frame); marks && marks->pace) {
    marks->pace->stamp = frame.stamp;
    frame.marks = encode_body(*marks);
  }
  return frame;
}

}  // namespace lockstep
