#include "core/ts/picture_pace.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>
#include <vector>

#include "core/base/frame.h"
#include "core/ts/picture_stamp.h"
#include "core/ts/stamp_leap.h"

namespace lockstep::ts {
namespace {

constexpr size_t kStepsKept = 64;
/// An encoder may round its stamps to a millisecond. A PCR keeps a period only if it is made from
/// the DTS, since otherwise it shows when a picture was sent.
constexpr int kStrictnessOfDts = 4;
constexpr int kStrictnessOfPcr = 1000;

Ticks ticks_in(Duration span) { return span / 1us * (kTicksPerSecond / 1'000'000); }

}  // namespace

void Steps::add(Ticks step) {
  if (all_.size() == kStepsKept) all_.erase(all_.begin());
  all_.push_back(step);
}

std::optional<Ticks> Steps::period(int strictness) const {
  if (all_.empty()) return std::nullopt;
  // Nearly always they are all alike, and the median need not be found.
  if (const auto [least, most] = std::ranges::minmax(all_); strictness * (most - least) < least)
    return mean();
  std::vector<Ticks> steps = all_;
  const auto middle = steps.begin() + (std::ssize(steps) / 2);
  std::ranges::nth_element(steps, middle);
  std::erase_if(steps, [strictness, median = *middle](Ticks step) {
    return strictness * std::abs(step - median) >= median;
  });
  // An encoder may drop a picture now and then.
  if (4 * steps.size() < 3 * all_.size()) return std::nullopt;
  return std::reduce(steps.begin(), steps.end()) / std::ssize(steps);
}

Ticks Steps::mean() const {
  return all_.empty() ? 0 : std::reduce(all_.begin(), all_.end()) / std::ssize(all_);
}

Ticks Steps::longest() const { return all_.empty() ? 0 : std::ranges::max(all_); }

bool PicturePace::is_picture(const Packet& first, bool keyframe) const {
  if (const std::optional<PesStart> start = pes_start(first)) return start->is_video();
  return first.scrambled() && first.starts_unit() && (!keyframe || clocks_[kCapture].last);
}

PicturePace::Room PicturePace::add(const Packet& first, LocalTime capture, std::int64_t place,
                                   bool follows_loss) {
  const Ticks now = ticks_in(capture.time_since_epoch());
  std::array<std::optional<Ticks>, kKinds> shown{picture_stamp(first.bytes()), first.pcr(), now};
  // A second field may bear the stamp of the first.
  if (shown[kDts] && std::exchange(last_dts_, shown[kDts]) == shown[kDts]) shown[kDts].reset();

  // The clock that was shown most lately, and at best one that this picture shows too.
  const auto rank = [&](Kind kind) {
    const std::optional<Reading>& last = clocks_.at(kind).last;
    const bool is_of_use = last && clocks_.at(kind).steps.mean() > 0 &&
                           clocks_[kCapture].last.value().capture - last->capture < kTicksPerSecond;
    return std::tuple(is_of_use, kind != kCapture, shown.at(kind).has_value(),
                      last ? last->place : 0);
  };
  const Kind kind = std::ranges::max({kDts, kPcr, kCapture}, {}, rank);
  std::optional<Room> room;
  if (std::get<0>(rank(kind))) room = room_by(kind, shown.at(kind), {place, 0, now}, follows_loss);
  has_stepped_as_usual_ = kind == kDts && room && room->pictures == 0 && !room->is_hole;
  // As after a loss, the first picture after a skip may be a second field.
  const bool may_be_second_field = clocks_[kDts].is_sparse && room && room->pictures > 0;
  for (const Kind any : {kDts, kPcr, kCapture})
    read(any, shown.at(any), {place, 0, now}, follows_loss);
  if (may_be_second_field && !shown[kPcr]) note_hole();
  return room.value_or(Room{});
}

std::optional<PicturePace::Room> PicturePace::room_by(Kind kind, std::optional<Ticks> shown,
                                                      Reading next, bool follows_loss) const {
  const Clock& clock = clocks_.at(kind);
  const Reading& last = clock.last.value();
  const Ticks stamped = shown ? ticks_between(last.ticks, *shown) : 0;
  const Ticks step = stamped > 0 ? stamped : next.capture - last.capture;
  const auto period = clock.steps.period(kind == kDts ? kStrictnessOfDts : kStrictnessOfPcr);
  const Duration unheard = follows_loss ? to_duration(next.capture - last.capture) : 0s;
  const std::int64_t placed = next.place - last.place - 1;
  const std::int64_t room = pictures_between(step, period.value_or(clock.steps.mean())) - placed;
  if (period && stamped > 0 && kind != kCapture && may_be_loss(to_duration(step), unheard))
    return Room{.pictures = std::max<std::int64_t>(room, 0)};
  if (follows_loss || (room > 0 && (!shown || kind == kCapture))) return Room{.is_hole = room > 0};
  return std::nullopt;
}

void PicturePace::read(Kind kind, std::optional<Ticks> shown, Reading next, bool follows_loss) {
  Clock& clock = clocks_.at(kind);
  if (follows_loss) clock.last.reset();
  ++clock.pictures_without;
  if (!shown) return;
  const std::int64_t pictures = std::exchange(clock.pictures_without, 0);
  // The first picture after a loss may be a second field, which its stamp does not show.
  if (follows_loss && clock.is_sparse && kind == kDts) return;
  next.ticks = *shown;
  const std::optional<Reading> last = std::exchange(clock.last, next);
  if (!last) return;
  clock.is_sparse = pictures > 1;
  const Ticks step = ticks_between(last->ticks, *shown);
  // After a leap the stream may be another, with another rate.
  if (std::exchange(clock.has_leapt, std::chrono::abs(to_duration(step)) > kLongestLoss))
    clock.steps.clear();
  if (to_duration(step) > -kLongestUsualPause &&
      to_duration(step) <= (kind == kDts ? kLongestLoss : kLongestUsualPause))
    clock.steps.add(step / pictures);
}

void PicturePace::note_hole() { clocks_[kDts].last = clocks_[kPcr].last = std::nullopt; }

void PicturePace::move_last(std::int64_t places) {
  const std::int64_t place = clocks_[kCapture].last.value().place;
  for (Clock& clock : clocks_) {
    if (clock.last && clock.last->place == place) clock.last->place += places;
  }
}

std::optional<Ticks> PicturePace::period() const {
  const Clock& clock = clocks_[kDts];
  return clock.is_sparse ? std::nullopt : clock.steps.period(kStrictnessOfDts);
}

}  // namespace lockstep::ts
