#include "core/feed/playouts.h"

#include <algorithm>
#include <ranges>

namespace lockstep {
namespace {

/// The longest latency holds fewer, unless a stolen key signs the times.
constexpr size_t kMostHeld = 2048;
/// A sound frame that is due so soon has been cued.
constexpr Duration kSurelyCued = 150ms;

}  // namespace

Playouts::Playouts(const Feed& feed, const FeedClock& clock, const FreezeWatch& freezes,
                   EventSink& events, FrameOutput& output)
    : feed_(feed),
      clock_(clock),
      freezes_(freezes),
      output_(output),
      at_deadline_(feed, clock, freezes, events, output) {}

std::optional<FeedTime> Playouts::add(LocalTime now, LocalTime arrived, const FramePtr& frame) {
  if (recalled_ && recalled_->plays_until && !at_deadline_.has_played() &&
      (frame->epoch == recalled_->epoch
           ? frame->number < recalled_->next
           : frame->deadline() < *recalled_->plays_until + kSameMoment))
    return std::nullopt;
  if (is_held_) {
    held_.push_back(frame);
    // Whatever was due before this frame's capture is past.
    std::erase_if(held_, [&](const FramePtr& held) { return held->deadline() < frame->capture; });
    if (held_.size() > kMostHeld) held_.pop_front();
    return std::nullopt;
  }
  has_begun_ = true;
  for (auto& [shift, playout] : shifted_) playout.add(now, arrived, frame);
  return at_deadline_.add(now, arrived, frame);
}

void Playouts::drop_if(const std::function<bool(const FramePtr&)>& is_barred) {
  std::erase_if(held_, is_barred);
  at_deadline_.drop_if(is_barred);
  for (auto& [shift, playout] : shifted_) playout.drop_if(is_barred);
}

std::optional<Bookmark> Playouts::hand_over(LocalTime by) {
  const Frame* last = at_deadline_.last_in_hand();
  for (const auto& [number, frame] : std::views::reverse(at_deadline_.waiting())) {
    if (last != nullptr && number < last->number && clock_.to_local(last->deadline()) > by)
      last = frame.get();
  }
  const std::optional<Bookmark> place =
      last == nullptr
          ? bookmark()
          : Bookmark{last->epoch, last->number + 1, feed_.beacon().time, last->deadline()};
  // Even in a stall, an output that leaves late may have frames yet to play.
  const FrameNumber end = place ? place->next : 0;
  at_deadline_.end_before(end);
  for (auto& [shift, playout] : shifted_) playout.end_before(end);
  return place;
}

bool Playouts::has_played_out(LocalTime now) const {
  return at_deadline_.has_played_out(now) && std::ranges::all_of(shifted_, [&](const auto& entry) {
           return entry.second.has_played_out(now);
         });
}

bool Playouts::holds_frames(Duration shift) const {
  const auto shifted = shifted_.find(shift);
  return !(shifted != shifted_.end() ? shifted->second : at_deadline_).waiting().empty();
}

void Playouts::set_held(LocalTime now, bool is_held) {
  is_held_ = is_held;
  if (is_held) return;
  for (const FramePtr& frame : std::exchange(held_, {})) add_withheld(now, frame);
}

void Playouts::add_withheld(LocalTime now, const FramePtr& frame) {
  if (is_still_trusted(frame->epoch)) add(now, now, frame);
}

bool Playouts::is_still_trusted(Epoch epoch) const {
  if (std::ranges::count(feed_.streams(), epoch, &Stream::epoch) == 0) return false;
  // Playout itself winds up the present epoch if its source is revoked.
  if (epoch == feed_.beacon().epoch) return true;
  // A frame may be a spare, so both sources count.
  return std::ranges::none_of(feed_.streams(), [&](const Stream& stream) {
    return stream.epoch_of_frames() == epoch &&
           feed_.is_former(stream.signed_epoch().epoch_start.body.source);
  });
}

void Playouts::advance(LocalTime now, bool in_contact) {
  follow_shifts(now);
  // Playout would blame the network for the frames that it is not given.
  if (is_held_ && in_contact && feed_.has_epoch()) return;
  // After a late waking too, an early output must have had a frame before its deadline is told.
  const auto later = shifted_.lower_bound(0s);
  const auto advance_shifted = [&](auto& entry) {
    advance_one(now, in_contact, entry.first, entry.second);
  };
  std::for_each(shifted_.begin(), later, advance_shifted);
  advance_one(now, in_contact, 0s, at_deadline_);
  std::for_each(later, shifted_.end(), advance_shifted);
}

void Playouts::advance_one(LocalTime now, bool in_contact, Duration shift, Playout& playout) {
  playout.advance(now, in_contact);
  if (!output_.looks_ahead() || !clock_.locked(now)) return;
  // A channel must know that no keyframe lies among the frames that are not cued.
  const Frame* before = nullptr;
  for (const auto& [number, frame] : playout.waiting()) {
    // The other source may have a damaged keyframe whole, so that one shows nothing.
    const bool is_telling = !frame->traits.damaged || !frame->traits.keyframe;
    if (clock_.to_local(frame->deadline() + shift) > now + kSurelyCued) {
      const bool follows_on = before == nullptr || frame->first_lost() <= before->number + 1;
      if (!follows_on || !is_telling || !output_.note_uncued(shift, *frame)) return;
    } else if (frame->traits.damaged && is_telling) {
      output_.note_uncued(shift, *frame);
    }
    before = frame.get();
  }
}

void Playouts::note_giving_way(LocalTime now) {
  at_deadline_.note_giving_way(now);
  for (auto& [shift, playout] : shifted_) playout.note_giving_way(now);
}

void Playouts::follow_shifts(LocalTime now) {
  const std::span<const Duration> shifts = output_.shifts();
  std::erase_if(shifted_,
                [&](const auto& entry) { return std::ranges::count(shifts, entry.first) == 0; });
  for (const Duration shift : shifts) {
    const auto [entry, is_new] =
        shifted_.try_emplace(shift, feed_, clock_, freezes_, unheard_, output_, shift);
    if (!is_new) continue;
    for (const auto& [number, frame] : at_deadline_.waiting()) entry->second.add(now, now, frame);
  }
}

LocalTime Playouts::next_wake() const {
  LocalTime next = at_deadline_.next_wake();
  for (const auto& [shift, playout] : shifted_) next = std::min(next, playout.next_wake());
  return next;
}

bool Playouts::awaits_next_frame() const {
  return at_deadline_.awaits_next_frame() || std::ranges::any_of(shifted_, [](const auto& entry) {
           return entry.second.awaits_next_frame();
         });
}

}  // namespace lockstep
