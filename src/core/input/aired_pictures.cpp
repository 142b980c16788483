#include "core/input/aired_pictures.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace lockstep::io {
namespace {

/// Pictures stray from their time stamps by up to a second.
constexpr Duration kLongestAgo = kMostLegLag + 1s;
/// Two legs' arrivals for one picture differ by their lag, give or take this much.
constexpr Duration kJitter = 100ms;
/// Where B-frames have no DTS, the stamps step back by less.
constexpr Duration kMostReordering = 1s;
/// The standard asks for one every 700 ms.
constexpr Duration kStampEvery = 1s;

/// The leg's pictures before that one, the newest first.
auto before(const PictureHistory& history, const LegPicture& picture) {
  return history | std::views::take(picture.number - history.front().number) | std::views::reverse;
}

/// Whether its sender is so new that it may yet show a stamp.
bool is_of_new_sender(const PictureHistory& history, const LegPicture& picture) {
  const auto is_recent_opening = [&picture](const LegPicture& any) {
    return any.opening && any.arrived > picture.arrived - kStampEvery;
  };
  return picture.opening || std::ranges::any_of(before(history, picture), is_recent_opening);
}

/// A picture without a stamp gets a rough one from its sender's last.
PictureName with_stamp(const PictureHistory& history, const LegPicture& picture) {
  const auto guess = [&picture](const LegPicture& from) {
    PictureName name = picture.name;
    name.stamp = ts::wrapped(*from.name.stamp + ((picture.arrived - from.arrived) / 1us * 27));
    name.is_rough = true;
    return name;
  };
  if (picture.name.stamp || picture.opening) return picture.name;
  for (const LegPicture& earlier : before(history, picture)) {
    if (earlier.name.stamp) return guess(earlier);
    if (earlier.opening) break;
  }
  return picture.name;
}

/// What lies between two stamped pictures that have aired in a row. Before the first, the step and
/// the length are 0.
struct Hole {
  /// By the stamps, and by the arrivals.
  Duration step{};
  Duration length{};
  Duration last_step{};
  bool has_break = false;
  /// A muxer began at that break.
  bool opens_stream = false;

  /// Whether it may hold a picture that has come so long `after` the one at its `end`.
  [[nodiscard]] bool holds(const PictureName& name, const PictureName& end, Duration after) const {
    const Duration doubt = name.is_rough || end.is_rough ? kJitter : 0s;
    const Duration early = end.past(name).value();
    const Duration late = step - early;
    const bool is_recent = early > -doubt && early + after < kLongestAgo;
    if (!has_break) return is_recent && late > 0s && step > last_step * 3 / 2;
    // Stamps that have kept time across a break are of one run.
    if (step > 0s && std::chrono::abs(step - length) < kMostReordering)
      return is_recent && late > -doubt && !opens_stream;
    // At any other, anything may be missing, of this run or of the end of the last.
    return (is_recent && !opens_stream) ||
           (late > 0s && late < length && after + length - late < kLongestAgo);
  }
};

}  // namespace

void AiredPictures::add(const LegPicture& picture, LocalTime arrived) {
  const bool follows_break = std::exchange(follows_break_, false) || picture.opening;
  const Duration step = picture.name.past(last_stamped_).value_or(0s);
  const bool leaps =
      step < 0s || (step > kMostReordering && step > arrived - last_stamped_at_ + kMostReordering);
  entries_.push_back({.arrived = arrived,
                      .name = picture.name,
                      .sender = picture.sender,
                      .place = place_,
                      .follows_break = follows_break,
                      .follows_loss = picture.follows_loss,
                      .opens_stream = picture.opens_stream,
                      .is_seam = entries_.empty() || picture.opens_stream || leaps});
  if (picture.name.stamp) {
    last_stamped_ = picture.name;
    last_stamped_at_ = arrived;
  }
  forget_old_pictures(entries_);
}

void AiredPictures::complete_last(std::optional<std::uint64_t> whole) {
  if (!entries_.empty()) entries_.back().name.whole = whole;
}

void AiredPictures::note_break(Place place, bool is_same_run) {
  place_ = place;
  follows_break_ = !is_same_run;
}

AiredPictures::Match AiredPictures::find(const LegPicture& picture) const {
  const PictureName& name = picture.name;
  const Entry* same_stamp = nullptr;
  const Entry* other_stamp = nullptr;
  int with_same_stamp = 0;
  int with_same_head = 0;
  int with_same_whole = 0;
  for (const Entry& entry : entries_) {
    if (entry.name.head != name.head) continue;
    ++with_same_head;
    if (entry.name.whole && name.whole && entry.name.whole != name.whole) continue;
    const bool is_whole = entry.name.whole && name.whole;
    with_same_whole += is_whole ? 1 : 0;
    if (std::chrono::abs(picture.arrived - entry.arrived) >= kLongestAgo) continue;
    if (entry.name.stamp == name.stamp) {
      same_stamp = &entry;
      ++with_same_stamp;
    } else if (entry.sender != picture.sender && (is_whole || other_stamp == nullptr)) {
      other_stamp = &entry;
    }
  }
  if (same_stamp != nullptr) return {same_stamp, with_same_stamp == 1};
  // Another muxer may have stamped it anew. But only its stamp names a picture that recurs, as in a
  // still or a loop, and an encoder's keyframes may all begin alike.
  const bool is_only = other_stamp != nullptr &&
                       (with_same_head == 1 || (with_same_whole == 1 && other_stamp->name.whole));
  return is_only ? Match{other_stamp, true} : Match{};
}

std::optional<AiredPictures::Pair> AiredPictures::last_pair(const PictureHistory& history,
                                                            const LegPicture& picture) const {
  bool runs_on = !picture.opening;
  PictureName later = picture.name;
  std::optional<Pair> pair;
  for (const LegPicture& earlier : before(history, picture)) {
    runs_on &= later.past(earlier.name).value_or(0s) >= 0s;
    const Match match = find(earlier);
    const auto newer = std::exchange(
        pair, match.is_only ? std::optional(Pair{&earlier, match.entry, runs_on}) : std::nullopt);
    // Two encoders' pictures may begin alike, so a head places a leg only next to a whole picture.
    if (pair &&
        (match.entry->sender == earlier.sender || (earlier.name.whole && match.entry->name.whole)))
      return newer && newer->entry->arrived >= match.entry->arrived ? newer : pair;
    runs_on &= !earlier.opening;
    if (earlier.name.stamp) later = earlier.name;
  }
  return std::nullopt;
}

bool AiredPictures::is_in_last_run(const Pair& pair) const {
  const Entry& run = *std::ranges::find_if(std::views::reverse(entries_), [&](const Entry& any) {
    return &any == pair.entry || any.follows_break || any.is_seam;
  });
  return pair.runs_on && &run == pair.entry && run.name.stamp && !run.name.is_rough &&
         pair.picture->name.stamp == run.name.stamp;
}

AiredPictures::Approach AiredPictures::approach(const PictureHistory& history,
                                                const LegPicture& picture) const {
  const std::optional<Pair> pair = last_pair(history, picture);
  const auto has_aired = [this](const LegPicture& earlier) { return has(earlier); };
  if (!pair) return {.has_likeness = std::ranges::any_of(before(history, picture), has_aired)};
  Approach found{.place = pair->entry->place, .is_same_run = is_in_last_run(*pair)};
  found.place->offset = pair->entry->position() - pair->picture->arrived;
  const bool had_last = pair->entry == &entries_.back();
  for (const LegPicture& earlier : before(history, picture)) {
    const bool is_later =
        found.is_same_run && earlier.name.past(last_stamped_) > 0s && entries_.back().name.stamp;
    if (&earlier == pair->picture || !pair->runs_on || !(had_last || is_later)) break;
    ++found.skipped;
  }
  return found;
}

bool AiredPictures::is_beyond_stream(const Pair& pair, const LegPicture& picture) const {
  const Entry& last = *std::ranges::find(std::views::reverse(entries_), pair.entry->place.stream,
                                         [](const Entry& any) { return any.place.stream; });
  if (&last == pair.entry) return true;
  // Within one run of one muxer the stamps say it exactly.
  if (const std::optional<Duration> beyond = picture.name.past(last.name);
      beyond && is_in_last_run(pair))
    return *beyond > 0s;
  // A leg that has stalled has not come as far as its arrivals say.
  Duration since = picture.arrived - pair.picture->arrived;
  if (const std::optional<Duration> by_stamps = picture.name.past(pair.picture->name);
      by_stamps > 0s && since < *by_stamps + kLongestAgo)
    since = std::min(since, *by_stamps);
  return pair.entry->position() + since > last.position() + kJitter;
}

bool AiredPictures::lies_in_hole(LocalTime arrived, const PictureName& name,
                                 const Entry* passed) const {
  const Entry* last = nullptr;
  Hole hole;
  bool is_ahead = passed == nullptr;
  for (const Entry& entry : entries_) {
    if (entry.follows_break) hole.opens_stream = entry.opens_stream;
    hole.has_break |= entry.follows_break || entry.is_seam;
    // Of two streams, only the later can be known to be apart from the other.
    const bool is_other = passed != nullptr && entry.place.stream != passed->place.stream &&
                          std::ranges::max(entry.place, passed->place, {}, &Place::stream).is_apart;
    const bool counts = is_ahead && !is_other;
    is_ahead |= &entry == passed;
    if (!entry.name.stamp) continue;
    if (last != nullptr) {
      hole.step = entry.name.past(last->name).value();
      hole.length = entry.arrived - last->arrived;
    }
    if (counts && hole.holds(name, entry.name, arrived - entry.arrived)) return true;
    last = &entry;
    hole = {.last_step = hole.step};
  }
  return false;
}

bool AiredPictures::is_new(const PictureHistory& history, const LegPicture& picture) const {
  const auto passes = [&](const LegPicture& one) {
    const PictureName name = with_stamp(history, one);
    if (!name.stamp && last_stamped_.stamp && !one.opens_stream && is_of_new_sender(history, one))
      return false;
    const std::optional<Pair> pair = last_pair(history, one);
    const bool has_same_stamps = pair && pair->picture->name.stamp == pair->entry->name.stamp;
    const Entry* const passed = has_same_stamps && pair->runs_on ? pair->entry : nullptr;
    return (!pair || is_beyond_stream(*pair, one)) &&
           !(name.stamp && lies_in_hole(one.arrived, name, passed));
  };
  const Entry* const equal = find(picture).entry;
  if (equal == nullptr) return passes(picture);
  // Two encoders of one make may begin each keyframe alike, stamp and all. While it is still
  // arriving, the picture before it speaks for it.
  if (picture.name.whole || !picture.is_keyframe || picture.name.stamp != equal->name.stamp ||
      picture.opening || &picture == &history.front())
    return false;
  const LegPicture& previous = before(history, picture).front();
  return previous.name.whole && find(previous).entry == nullptr && passes(previous) &&
         passes(picture);
}

bool AiredPictures::may_be_behind(const PictureHistory& history, const LegPicture& picture,
                                  LocalTime heard_since) const {
  if (entries_.empty()) return false;
  // The stream on air may be an earlier one further ahead, unless it is known not to be.
  const std::uint64_t stream = entries_.back().place.stream;
  const auto first =
      std::ranges::find(entries_, stream, [](const Entry& any) { return any.place.stream; });
  const bool may_have_leapt = first != entries_.begin() && !first->place.is_apart &&
                              picture.arrived < first->arrived + kMostLegLag;
  if (const std::optional<Pair> pair = last_pair(history, picture))
    return may_have_leapt && pair->entry->arrived < first->arrived;
  const auto is_stamped = [](const Entry& any) { return any.name.stamp.has_value(); };
  if (may_have_leapt && std::none_of(first, entries_.end(), is_stamped)) return true;
  // The picture itself may still be arriving.
  std::optional<std::uint64_t> whole = picture.name.whole;
  for (const LegPicture& earlier : before(history, picture)) {
    if (whole) break;
    whole = earlier.name.whole;
  }
  const Entry* last = nullptr;
  for (const Entry& entry : entries_) {
    const Entry* const previous = std::exchange(last, &entry);
    if (picture.arrived - entry.arrived >= kLongestAgo) continue;
    // A picture that recurs places no leg, and another muxer's stamps cannot tell its rounds apart.
    if (whole && entry.name.whole == whole && entry.sender != picture.sender) return true;
    // All that the leg has brought may lie in a hole of what has aired.
    if (previous != nullptr && (entry.follows_loss || entry.follows_break) &&
        picture.arrived - heard_since < entry.arrived - previous->arrived)
      return true;
  }
  return false;
}

bool AiredPictures::opens_round(const PictureHistory& history, const LegPicture& picture) const {
  const Match match = find(picture);
  // A leg that was merged has brought this very round.
  if (!match.may_loop() || picture.arrived < match.entry->arrived + (2 * kJitter)) return false;
  // A new sender may be a slower way of the last one, unless that clip has looped before.
  if (picture.opening)
    return picture.opens_stream && match.entry->is_seam && !match.entry->follows_break;
  const auto earlier = before(history, picture);
  if (earlier.empty() || picture.name.past(earlier.front().name).value_or(0s) >= 0s) return false;
  for (const LegPicture& one : earlier) {
    if (one.name.head == picture.name.head && one.name.stamp == picture.name.stamp) return true;
    if (one.opening) break;
  }
  return false;
}

bool AiredPictures::is_in_next_round(const LegPicture& picture) const {
  const Entry* const equal = find(picture).entry;
  if (equal == nullptr) return false;
  const Duration since = picture.arrived - equal->arrived;
  LocalTime began = kLongAgo;
  for (const Entry& entry : entries_) {
    if (!entry.is_seam) continue;
    if (!entry.follows_break && began != kLongAgo &&
        std::chrono::abs(entry.arrived - began - since) < 2 * kJitter && since > 2 * kJitter)
      return true;
    began = entry.arrived;
  }
  return false;
}

bool AiredPictures::is_of_own_loop(const LegPicture& picture) const {
  const auto own = std::ranges::find(std::views::reverse(entries_), picture.sender, &Entry::sender);
  if (!picture.is_in_loop || own == entries_.rend()) return false;
  const Entry* const equal = find(picture).entry;
  return (equal == nullptr || equal->sender == picture.sender) &&
         std::none_of(entries_.rbegin(), own,
                      [&own](const Entry& any) { return any.place.stream == own->place.stream; });
}

bool AiredPictures::goes_back(const LegPicture& picture) const {
  const Duration step = picture.name.past(last_stamped_).value_or(0s);
  if (step >= 0s) return false;
  if (const Match match = find(picture);
      match.entry != nullptr && match.entry->name.stamp == picture.name.stamp)
    return !match.may_loop() && !is_in_next_round(picture);
  // A clip or a new run begins with a keyframe.
  return step < -kMostReordering && !picture.is_keyframe &&
         lies_in_hole(picture.arrived, picture.name);
}

}  // namespace lockstep::io
