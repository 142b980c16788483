#include "core/ledger/match.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "core/base/invariant.h"

namespace lockstep {
namespace {

using Entry = Ledger::Entry;
using Run = std::ranges::subrange<Ledger::Iterator>;

/// More pictures than a loss that nothing shows can put in doubt.
constexpr int kUnlikeToTellApart = 8;
constexpr int kMostUnexplained = 100;

/// The entries after the pair, or all.
Run unpaired(const Ledger& copy, const Match& found) {
  return {copy.from(found.pair ? found.pair->copy + 1 : 0), copy.entries().end()};
}
Run unreached(const Ledger& feed, const Match& found) {
  return {feed.from(found.pair ? found.pair->feed + 1 : 0), feed.entries().end()};
}

/// How far one entry's stamp is past the other's, if both have one.
std::optional<Duration> past(const Entry& entry, const Entry& other) {
  if (!entry.clock || !other.clock) return std::nullopt;
  return ts::to_duration(ts::ticks_between(*other.clock, *entry.clock));
}

/// When the feed would have the picture, going by the stamps. Nothing if those are too far apart.
std::optional<LocalTime> time_by_stamps(const Ledger& feed, const Entry& picture) {
  const Entry& tip = feed.entries().back();
  const std::optional<Duration> ahead = past(picture, tip);
  if (!ahead || std::chrono::abs(picture.time - tip.time - *ahead) >= Ledger::kMemory)
    return std::nullopt;
  return tip.time + *ahead;
}

bool are_whole(const Entry& one, const Entry& other) { return one.id.whole && other.id.whole; }

/// A damaged picture is known by its head. Pictures in which nothing moves are the same from any
/// encoder, so they count only until the two have been told apart.
bool are_equal(const Entry& entry, const Entry& picture, const Match& found) {
  if (entry.id.head != picture.id.head) return false;
  if (!are_whole(entry, picture)) return !found.is_told_apart;
  return entry.id.picture == picture.id.picture &&
         (!found.is_told_apart || picture.id.keyframe || entry.id.bytes == picture.id.bytes);
}

/// The feed's entry with that picture, or null. In a still or a loop it is the nearest in time.
const Entry* find_aired(const Ledger& feed, const Entry& picture, const Match& found) {
  // Tables and padding recur, so they are found only by counting.
  const bool is_next = found.pair && picture.number == found.pair->copy + 1;
  const Entry* next = is_next ? feed.find(found.pair->feed + 1) : nullptr;
  if (next != nullptr && are_equal(*next, picture, found)) return next;

  const Entry* nearest = nullptr;
  Duration least = Ledger::kMemory;
  feed.for_each_with(picture.id.head, [&](const Entry& entry) {
    const Duration distance = std::chrono::abs(entry.time - picture.time);
    if (distance < least && (!found.pair || entry.number > found.pair->feed) &&
        are_equal(entry, picture, found))
      std::tie(nearest, least) = std::pair(&entry, distance);
  });
  return nearest;
}

void pair_up(const Entry& entry, const Entry& picture, Match& found) {
  ENSURE_IN_TESTS(entry.id.head == picture.id.head || (entry.id.keyframe && picture.id.keyframe),
                  "only keyframes are paired by anything but their heads");
  found.pair = {entry.number, picture.number, entry.time, picture.time - entry.time,
                entry.id.head == picture.id.head};
  if (!are_whole(entry, picture) || !picture.id.has_content) return;
  found.is_told_apart = false;
  found.was_equal = entry.id.bytes == picture.id.bytes;
  if (picture.id.keyframe) found.has_differed = std::exchange(found.has_group_differed, false);
  if (!found.was_equal) found.has_differed = found.has_group_differed = true;
  found.unexplained = std::min(found.unexplained + (found.was_equal ? 0 : 1),
                               found.has_differed ? kMostUnexplained : 0);
  ENSURE_IN_TESTS(found.was_equal || found.has_differed, "a picture in other bytes is remembered");
}

/// In a loop, the copy may have been paired with a round before or after the one that it is in.
void move_to_nearest_round(const Ledger& feed, const Ledger& copy, Match& found) {
  const auto offer = [&](const Entry& entry, const Entry& picture) {
    const Duration distance = std::chrono::abs(picture.time - entry.time) + kSameMoment;
    const bool is_better = !found.was_equal && entry.id.bytes == picture.id.bytes;
    if (distance < std::chrono::abs(found.pair->lag) / (is_better ? 1 : 2) &&
        are_equal(entry, picture, found))
      pair_up(entry, picture, found);
  };
  const Entry& tip = feed.entries().back();
  const Entry& newest = copy.entries().back();
  copy.for_each_with(tip.id.head, [&](const Entry& picture) { offer(tip, picture); });
  feed.for_each_with(newest.id.head, [&](const Entry& entry) { offer(entry, newest); });
}

std::vector<const Entry*> keyframes_of(const Ledger& ledger) {
  std::vector<const Entry*> all;
  for (const Entry& entry : ledger.entries()) {
    if (entry.id.keyframe && entry.id.whole && entry.id.stamp) all.push_back(&entry);
  }
  return all;
}

std::uint64_t content_of(const Entry* any) { return any->id.picture - any->id.stamp.value(); }

/// A muxer that stamps the pictures anew is known by the newest keyframe of either ledger. One that
/// recurs, as in a still or a loop, shows nothing, and nor does one that has not had time to.
void pair_by_keyframe(const Ledger& feed, const Ledger& copy, Match& found) {
  const std::vector<const Entry*> aired = keyframes_of(feed);
  const std::vector<const Entry*> own = keyframes_of(copy);
  if (aired.empty() || own.empty() || aired.size() + own.size() < 3) return;
  for (const std::uint64_t content : {content_of(own.back()), content_of(aired.back())}) {
    if (std::ranges::count(aired, content, content_of) != 1 ||
        std::ranges::count(own, content, content_of) != 1)
      continue;
    const Entry& entry = **std::ranges::find(aired, content, content_of);
    const Entry& picture = **std::ranges::find(own, content, content_of);
    if (std::chrono::abs(picture.time - entry.time) < Ledger::kMemory &&
        (!found.pair || picture.number > found.pair->copy))
      return pair_up(entry, picture, found);
  }
}

/// Where nothing moves, only a stamp or the very time tells a picture from the equal ones around
/// it.
bool may_be_neighbours(const Ledger& feed, const Ledger& copy, const Match::Pair& pair) {
  const Entry* entry = feed.find(pair.feed);
  const Entry* picture = copy.find(pair.copy);
  if (entry == nullptr || picture == nullptr || std::chrono::abs(pair.lag) < 2 * kSameMoment ||
      (picture->id.stamp && picture->id.stamp == entry->id.stamp))
    return false;
  int alike = 0;
  copy.for_each_with(picture->id.head, [&](const Entry& /*any*/) { ++alike; });
  return alike > 1;
}

/// Whether both have gone straight on from the pair, and with different pictures.
bool have_parted(const Run& entries, const Run& pictures) {
  if (entries.empty() || pictures.empty()) return false;
  const Entry& entry = entries.front();
  const Entry& picture = pictures.front();
  return !entry.follows_hole && !picture.follows_hole && are_whole(entry, picture) &&
         entry.id.has_content && picture.id.has_content;
}

/// Whether the copy has had other pictures where the feed, by its stamps, lacks none. Across a
/// restart one stream has two pictures for a stamp, so there must be none in either.
bool is_contradicted(const Run& entries, const Run& pictures) {
  const auto runs_on = [](const Run& run) {
    return !run.empty() && std::none_of(run.begin() + 1, run.end(), std::mem_fn(&Entry::is_seam));
  };
  if (!runs_on(entries) || !runs_on(pictures)) return false;
  int unlike = 0;
  for (const Entry& picture : pictures) {
    if (!picture.id.is_stamped_video || !picture.id.whole) continue;
    const auto entry = std::ranges::partition_point(
        entries, [&](const Entry& any) { return past(picture, any).value_or(1s) > 0s; });
    if (entry == entries.end() || !entry->id.whole || entry->id.picture == picture.id.picture)
      continue;
    if (entry->id.stamp == picture.id.stamp || (entry != entries.begin() && !entry->follows_hole))
      ++unlike;
  }
  return unlike >= kUnlikeToTellApart;
}

}  // namespace

Match match(const Ledger& feed, const Ledger& copy, Match last) {
  if (feed.entries().empty() || copy.entries().empty()) return last;
  const Entry& tip = feed.entries().back();
  Match found = last;
  // The feed has been cut back to before the pair, or both have long gone their own ways.
  if (found.pair && (found.pair->feed > tip.number ||
                     std::min(tip.time, copy.entries().back().time - found.pair->lag) >
                         found.pair->aired_at + Ledger::kMemory))
    found.pair.reset();
  for (const Entry& picture : unpaired(copy, found)) {
    if (const Entry* entry = find_aired(feed, picture, found)) pair_up(*entry, picture, found);
  }
  if (!unreached(feed, found).empty() && !unpaired(copy, found).empty())
    pair_by_keyframe(feed, copy, found);
  if (found.pair) move_to_nearest_round(feed, copy, found);
  if (found.pair && may_be_neighbours(feed, copy, *found.pair)) found.pair.reset();
  const Run entries = unreached(feed, found);
  const Run pictures = unpaired(copy, found);
  if (!found.pair || have_parted(entries, pictures)) found.was_equal = false;
  ENSURE_IN_TESTS(!found.pair || found.pair->feed <= tip.number, "a pair's picture has aired");
  // Keyframes alone pair a muxer that stamps anew, and its other pictures all seem to differ.
  const bool has_own_stamps = found.pair && !found.pair->has_same_stamp;
  if (!found.was_equal && !found.is_told_apart && !has_own_stamps &&
      is_contradicted(entries, pictures))
    return {.is_told_apart = true};
  return found;
}

bool may_share_pictures(const Ledger& feed, const Ledger& copy, const Match& found) {
  if (found.is_told_apart) return false;
  // A muxer that stamps anew is known only by a keyframe.
  const auto has_keyframe = [](const Ledger& ledger) {
    return std::ranges::any_of(ledger.entries(), [](const Entry& any) { return any.id.keyframe; });
  };
  return found.pair || !has_keyframe(feed) || !has_keyframe(copy) ||
         time_by_stamps(feed, copy.entries().back());
}

bool may_hide_lag(const Ledger& feed, const Ledger& copy, const Match& found) {
  if (found.is_told_apart || feed.entries().empty() || copy.entries().empty()) return false;
  const std::vector<const Entry*> aired = keyframes_of(feed);
  // Two muxers cut sound and scrambled pictures into other frames, and a still's keyframes recur.
  const auto proves_nothing = [&](const Entry* own) {
    return !own->id.is_stamped_video || std::ranges::count(aired, content_of(own), content_of) > 0;
  };
  return std::ranges::any_of(keyframes_of(copy), proves_nothing) ||
         (aired.empty() && !time_by_stamps(feed, copy.entries().back()));
}

std::optional<Ledger::Number> first_unaired(const Ledger& feed, const Ledger& copy,
                                            const Match& found, LocalTime horizon) {
  const Run pictures = unpaired(copy, found);
  if (pictures.empty()) return std::nullopt;
  if (feed.entries().empty() || found.is_told_apart) return pictures.front().number;
  const Run entries = unreached(feed, found);
  const LocalTime newest = feed.entries().back().time;
  if (entries.empty() && horizon <= newest) return pictures.front().number;

  // Stamps do not order two pictures if only one of the ledgers has restarted since the pair.
  const auto seam = std::ranges::find_if(pictures, &Entry::is_seam);
  const bool has_feed_restarted = std::ranges::any_of(entries, &Entry::is_seam);
  std::optional<Ledger::Number> first;
  for (auto picture = pictures.end(); picture != pictures.begin();) {
    --picture;
    const bool do_stamps_tell =
        !found.pair || (found.pair->has_same_stamp && (picture >= seam) == has_feed_restarted);
    const LocalTime by_lag = picture->time - (found.pair ? found.pair->lag : 0s);
    const LocalTime time =
        do_stamps_tell ? time_by_stamps(feed, *picture).value_or(by_lag) : by_lag;
    if (time <= std::max(newest + 1ms, horizon)) break;
    first = picture->number;
  }
  return first;
}

}  // namespace lockstep
