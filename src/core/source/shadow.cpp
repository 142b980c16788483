#include "core/source/shadow.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/source/landmark.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

/// A loss that nothing shows, as of padding, changes the frames on either side of it. Another
/// encoder changes them all.
constexpr int kUnlikeToTellApart = 3;

/// Where our input has `frame` if neither source has lost any since `paired`.
Intake::Serial counted_from(const Shadow::Entry& paired, const Frame& frame) {
  return paired.twin.value() + (frame.number - paired.frame->number);
}

}  // namespace

const Shadow::Entry* Shadow::paired_before(Entries::const_iterator entry) const {
  while (entry != entries_.begin()) {
    if ((--entry)->second.twin) return &entry->second;
  }
  return nullptr;
}

bool Shadow::is_twin(Entries::const_iterator entry, Intake::Serial serial) const {
  const Frame& frame = *entry->second.frame;
  if (!intake_.holds(serial) || !intake_[serial].ended || frame.traits.damaged) return false;
  const Bytes& ours = intake_[serial].bytes;
  if (ours != frame.bytes && !(is_remuxed_ && ts::is_same_picture(ours, frame.bytes))) return false;
  const Entry* before = paired_before(entry);
  if (before != nullptr && serial == counted_from(*before, frame)) return true;
  // An epoch never goes back in the stream, so that would be a looped clip's round before.
  const bool goes_back =
      before != nullptr && before->frame->epoch == frame.epoch && serial <= before->twin;
  return !goes_back && can_be_landmark(intake_[serial]);
}

void Shadow::pair(Entry& entry, Intake::Serial serial) {
  entry.twin = serial;
  shares_encoder_ = true;
}

const PastPictures::Picture* Shadow::match(const PastPictures& others, const FrameTraits& traits,
                                           ByteView bytes) {
  const ts::Stamped frame = ts::stamped(bytes, traits.keyframe);
  const PastPictures::Picture* picture = others.find(frame);
  if (picture == nullptr) {
    if (is_in_step_ && !traits.is_flawed() && others.has_whole_at(frame, intake_.picture_period()))
      is_in_step_ = is_remuxed_ = is_group_remuxed_ = false;
    return nullptr;
  }
  const bool has_same_bytes = picture->whole_hash == ts::hash_of(bytes);
  if (!picture->is_own) {
    is_in_step_ |= has_same_bytes || traits.keyframe;
    if (traits.keyframe) is_remuxed_ = std::exchange(is_group_remuxed_, false);
    if (is_in_step_ && picture->is_remuxed_as(bytes)) is_remuxed_ = is_group_remuxed_ = true;
  }
  return has_same_bytes || is_remuxed_ ? picture : nullptr;
}

void Shadow::add(const FramePtr& frame) {
  const auto [added, is_new] = entries_.try_emplace(frame->number, Entry{frame});
  if (!is_new) return;
  past_.add(*frame, frame->bytes);
  const bool has_had_it = match(past_input_, frame->traits, frame->bytes) != nullptr;
  const std::optional<Intake::Serial>& twin = added->second.twin;
  // An idle stream can repeat its bytes, so the frame that counting leads to is tried first.
  if (const Entry* before = paired_before(added);
      before != nullptr && is_twin(added, counted_from(*before, *frame))) {
    pair(added->second, counted_from(*before, *frame));
  }
  for (Intake::Serial serial = intake_.end_serial(); !twin && serial-- > intake_.begin_serial();) {
    if (is_twin(added, serial)) pair(added->second, serial);
  }
  if (twin) {
    late_match_.reset();
    unlike_in_a_row_ = 0;
  } else if (has_had_it) {
    // A match that the intake no longer holds is no place to go on from.
    proof_ = std::min(proof_, Proof::kOtherAtSameTime);
    unlike_in_a_row_ = 0;
  } else {
    note_unmatched(past_input_, frame->traits, frame->bytes);
  }
  drop_past(frame->capture);
}

void Shadow::add_own(const Frame& frame, Intake::Serial serial) {
  entries_[frame.number] = {std::make_shared<const Frame>(frame), serial};
  past_.add(frame, intake_[serial].bytes, /*is_own=*/true);
  compared_until_ = std::max(compared_until_, serial + 1);
  remember_input(intake_[serial]);
  late_match_.reset();
  drop_past(frame.capture);
}

void Shadow::drop_past(FeedTime now) {
  const auto has_twin = [](const auto& entry) { return entry.second.twin.has_value(); };
  while (entries_.begin()->second.frame->deadline() < now) {
    if (std::ranges::none_of(entries_, has_twin)) shares_encoder_ = false;
    entries_.erase(entries_.begin());
  }
}

void Shadow::catch_up() {
  compared_until_ = std::max(compared_until_, intake_.begin_serial());
  for (; intake_.holds(compared_until_) && intake_[compared_until_].ended; ++compared_until_) {
    const Intake::Piece& piece = intake_[compared_until_];
    compare_with_past(piece);
    for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
      if (entry->second.twin || !is_twin(entry, compared_until_)) continue;
      pair(entry->second, compared_until_);
      break;
    }
    remember_input(piece);
  }
  if (shares_encoder_) proof_ = Proof::kSameBytes;
}

void Shadow::remember_input(const Intake::Piece& piece) {
  past_input_.add({.capture = FeedTime{piece.capture.time_since_epoch()}, .traits = piece.traits},
                  piece.bytes);
}

void Shadow::compare_with_past(const Intake::Piece& piece) {
  const PastPictures::Picture* picture = match(past_, piece.traits, piece.bytes);
  if (picture != nullptr && !picture->is_own) {
    late_match_ = {piece.capture, picture->capture, picture->encoder};
    proof_ = Proof::kSameBytes;
    unlike_in_a_row_ = 0;
  } else if (picture == nullptr) {
    note_unmatched(past_, piece.traits, piece.bytes);
  }
}

void Shadow::note_unmatched(const PastPictures& others, const FrameTraits& traits, ByteView bytes) {
  if (traits.is_flawed() ||
      !others.has_whole_at(ts::stamped(bytes, traits.keyframe), intake_.picture_period()))
    return;
  unlike_in_a_row_ = std::min(unlike_in_a_row_ + 1, kUnlikeToTellApart);
  if (unlike_in_a_row_ == kUnlikeToTellApart) proof_ = Proof::kOtherAtSameStamp;
}

std::optional<Duration> Shadow::lag(FeedTime input_zero) const {
  const auto lag_of = [&](LocalTime own, FeedTime capture) {
    return input_zero + own.time_since_epoch() - capture;
  };
  // A twin goes first, since a clip that loops is also found in the round before.
  for (const auto& [number, entry] : std::views::reverse(entries_)) {
    // A match from before a cut-over says nothing of the feed's times since.
    if (entry.frame->encoder != newest_encoder()) break;
    if (entry.twin && intake_.holds(*entry.twin))
      return lag_of(intake_[*entry.twin].capture, entry.frame->capture);
  }
  if (!late_match_ || late_match_->own < intake_.newest_at() - kLongestHoldUp) return std::nullopt;
  if (!entries_.empty() && late_match_->encoder != newest_encoder()) return std::nullopt;
  return lag_of(late_match_->own, late_match_->capture);
}

ts::Stamped Shadow::newest_picture() const {
  for (Intake::Serial serial = compared_until_ - 1; intake_.holds(serial); --serial) {
    if (const ts::Stamped frame = ts::stamped(intake_[serial]); frame.stamp) return frame;
  }
  return {};
}

bool Shadow::is_catching_up(FeedTime input_zero) const {
  if (!is_far_behind(input_zero)) return false;
  // Sound that follows the feed's last frame is new, wherever its stamps have stepped to.
  const bool has_reached_end = intake_.sound_period() && late_match_ && !entries_.empty() &&
                               late_match_->capture == entries_.rbegin()->second.frame->capture;
  return has_reached_end ? past_.find(newest_picture()) != nullptr : past_.covers(newest_picture());
}

bool Shadow::may_be_far_ahead() const {
  if (is_told_apart()) return false;
  for (Intake::Serial serial = intake_.begin_serial(); intake_.holds(serial); ++serial) {
    if (const ts::Stamped frame = ts::stamped(intake_[serial]); frame.stamp)
      return past_.may_follow(frame);
  }
  return false;
}

bool Shadow::is_undecided() const {
  return !has_shared_encoder() && !is_told_apart() && past_.may_precede(newest_picture()) &&
         !past_.was_cut_over_from_own(intake_.picture_period());
}

const Frame* Shadow::whole_before(FrameNumber number) const {
  for (auto place = entries_.lower_bound(number); place != entries_.begin();) {
    if (!(--place)->second.frame->traits.damaged) return place->second.frame.get();
  }
  return nullptr;
}

bool Shadow::holds_more_between(Entries::const_iterator first, Entries::const_iterator last) const {
  const Intake::Serial begin = *first->second.twin;
  const Intake::Serial end = *last->second.twin;
  if (end <= begin + 1 || !intake_.holds(begin)) return false;
  size_t ours = 0;
  for (Intake::Serial serial = begin + 1; serial < end; ++serial) {
    if (intake_[serial].traits.damaged) return false;
    ours += intake_[serial].bytes.size();
  }
  if (last->second.frame->traits.lost_before > 0) return true;
  size_t theirs = 0;
  FrameNumber next = first->first + 1;
  for (auto entry = std::next(first); entry != last; ++entry, ++next) {
    if (entry->second.frame->traits.damaged) return true;
    theirs += entry->second.frame->bytes.size();
  }
  // A loss need not show in the stream, but it always leaves fewer bytes.
  return next == last->first && theirs < ours;
}

Shadow::Entries::const_iterator Shadow::before_loss(Epoch epoch, FeedTime due_after) const {
  // Another muxer's frames have other sizes with nothing lost.
  if (is_remuxed_) return entries_.end();
  auto previous = entries_.end();
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    if (!entry->second.twin) continue;
    if (previous != entries_.end() && entry->second.frame->epoch == epoch &&
        entry->second.frame->deadline() > due_after && holds_more_between(previous, entry)) {
      return previous;
    }
    // Our own frames, which are kept without bytes, may be what the other source has put right.
    previous = entry->second.frame->bytes.empty() ? entries_.end() : entry;
  }
  return entries_.end();
}

}  // namespace lockstep
