#include "core/source/shadow.h"

#include <algorithm>
#include <ranges>

#include "core/ts/picture_stamp.h"

namespace lockstep {

bool Shadow::is_twin(const Frame& frame, Intake::Serial serial) const {
  return intake_.holds(serial) && intake_[serial].ended && !frame.traits.damaged &&
         intake_[serial].bytes == frame.bytes;
}

void Shadow::add(const FramePtr& frame) {
  const auto [added, is_new] = entries_.try_emplace(frame->number, Entry{frame});
  if (!is_new) return;
  past_.add(*frame, frame->bytes);
  std::optional<Intake::Serial>& twin = added->second.twin;
  // An idle stream can repeat its bytes, so the frame that counting leads to is tried first.
  if (added != entries_.begin()) {
    const auto& [number, before] = *std::prev(added);
    if (before.twin && is_twin(*frame, *before.twin + (frame->number - number))) {
      twin = *before.twin + (frame->number - number);
    }
  }
  for (Intake::Serial serial = intake_.end_serial(); !twin && serial-- > intake_.begin_serial();) {
    if (is_twin(*frame, serial)) twin = serial;
  }
  shares_encoder_ |= twin.has_value();
  if (twin) late_match_.reset();
  drop_past(frame->capture);
}

void Shadow::add_own(const Frame& frame, Intake::Serial serial) {
  entries_[frame.number] = {std::make_shared<const Frame>(frame), serial};
  past_.add(frame, intake_[serial].bytes);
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
  if (shares_encoder_) has_another_encoder_ = false;
  has_shared_encoder_ |= shares_encoder_;
  compared_until_ = std::max(compared_until_, intake_.begin_serial());
  for (; intake_.holds(compared_until_) && intake_[compared_until_].ended; ++compared_until_) {
    for (auto& [number, entry] : entries_) {
      if (entry.twin || !is_twin(*entry.frame, compared_until_)) continue;
      entry.twin = compared_until_;
      shares_encoder_ = true;
      break;
    }
    const Intake::Piece& piece = intake_[compared_until_];
    if (const PastPictures::Picture* picture = past_.find(piece.bytes)) {
      late_match_ = {piece.capture, picture->capture, picture->encoder};
      has_another_encoder_ = false;
      has_shared_encoder_ = true;
      told_apart_from_.reset();
    } else if (!piece.traits.is_flawed() && !entries_.empty() && past_.spans(piece.bytes)) {
      told_apart_from_ = newest_encoder();
    }
  }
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

ByteView Shadow::newest_picture() const {
  for (Intake::Serial serial = compared_until_ - 1; intake_.holds(serial); --serial) {
    if (ts::picture_stamp(intake_[serial].bytes)) return intake_[serial].bytes;
  }
  return {};
}

bool Shadow::is_catching_up(FeedTime input_zero) const {
  return is_far_behind(input_zero) && past_.covers(newest_picture());
}

bool Shadow::may_be_far_ahead() const {
  for (Intake::Serial serial = intake_.begin_serial(); intake_.holds(serial); ++serial) {
    if (ts::picture_stamp(intake_[serial].bytes)) return past_.may_follow(intake_[serial].bytes);
  }
  return false;
}

bool Shadow::is_undecided() const {
  return !has_shared_encoder_ && past_.may_precede(newest_picture());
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
