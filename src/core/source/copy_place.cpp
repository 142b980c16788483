#include "core/source/copy_place.h"

#include <algorithm>
#include <unordered_set>

#include "core/base/frame.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

using Serial = PacketLog::Serial;

/// Stamps that are further apart may be of two runs of the encoder.
constexpr Duration kLongestHole = 2s;

std::optional<size_t> exact_hole_before(const PacketLog::Entry& entry) {
  if (entry.break_before == nullptr || !entry.break_before->is_exact) return std::nullopt;
  return entry.break_before->lost_bytes / ts::kPacketBytes;
}

std::optional<CopyPlace> by_trail(const PacketLog& copy, const PacketLog& passed,
                                  std::optional<CopyPlace> known) {
  const size_t most = std::min(known ? known->lacked : passed.size(), passed.size());
  for (size_t lacked = 0; lacked < most; ++lacked) {
    const Fingerprint trail = passed[passed.end() - 1 - lacked].trail;
    const std::optional<Serial> found = copy.find_trail(trail);
    if (found && passed.find_trail(trail) && (!known || *found >= known->next))
      return CopyPlace{*found + 1, lacked};
  }
  return known;
}

/// Across a hole in either, within one picture. The copy's next picture would have a trail.
std::optional<CopyPlace> by_telling_packet(const PacketLog& copy, const PacketLog& passed,
                                           CopyPlace place) {
  for (Serial serial = place.next; serial < copy.end() && !copy[serial].is_anchor; ++serial) {
    const std::optional<Serial> found = passed.find_packet(copy[serial]);
    if (found && passed.end() - *found <= place.lacked)
      return CopyPlace{serial + 1, passed.end() - *found - 1};
  }
  return std::nullopt;
}

/// By one packet that is just where the count leads.
std::optional<CopyPlace> by_count(const PacketLog& copy, const PacketLog& passed, CopyPlace place) {
  const PacketLog::Entry& entry = copy[place.next];
  const std::optional<size_t> hole =
      entry.break_before != nullptr && entry.break_before->lost_bytes > 0 ? exact_hole_before(entry)
                                                                          : 0;
  if (!hole || *hole >= place.lacked || place.lacked - *hole > passed.size()) return std::nullopt;
  const size_t behind = place.lacked - *hole;
  if (passed[passed.end() - behind].bytes != entry.bytes) return std::nullopt;
  return CopyPlace{place.next + 1, behind - 1};
}

/// Whether the picture that begins there comes soon after the one that begins at `earlier`.
bool follows(const PacketLog::Entry& earlier, const PacketLog::Entry& later) {
  const std::optional<ts::Ticks> step = ts::stamp_step(earlier.bytes, later.bytes);
  return earlier.packet().pid() == later.packet().pid() && step > 0 &&
         ts::to_duration(*step) < kLongestHole;
}

/// The last anchor, unless a hole has followed it: what came then may be of any later picture.
const PacketLog::Entry* open_picture(const PacketLog& log) {
  for (Serial serial = log.end(); serial-- > log.begin();) {
    if (log[serial].is_anchor) return &log[serial];
    if (log[serial].break_before != nullptr) break;
  }
  return nullptr;
}

/// The end of the log if there is none.
Serial next_of_picture(const PacketLog& log, Serial from) {
  while (from < log.end() && !log[from].is_anchored) ++from;
  return from;
}

}  // namespace

bool is_among(const PacketLog& passed, const PacketLog::Entry& anchor) {
  const std::optional<ts::Ticks> stamp = anchor.stamp();
  bool has_earlier = false;
  for (Serial serial = passed.begin(); serial < passed.end(); ++serial) {
    const PacketLog::Entry& other = passed[serial];
    if (!other.is_anchor || other.packet().pid() != anchor.packet().pid()) continue;
    if (other.bytes == anchor.bytes) return true;
    const std::optional<ts::Ticks> others = other.stamp();
    if (!stamp || !others) continue;
    if (*stamp == *others || (has_earlier && ts::ticks_between(*stamp, *others) > 0)) return true;
    has_earlier |= ts::ticks_between(*others, *stamp) > 0;
  }
  return false;
}

const PacketLog::Entry* next_picture(const PacketLog& log, Serial from) {
  while (from < log.end() && !log[from].is_anchor) ++from;
  return from < log.end() ? &log[from] : nullptr;
}

std::optional<CopyPlace> find_place(const PacketLog& copy, const PacketLog& passed,
                                    std::optional<CopyPlace> known) {
  std::optional<CopyPlace> place = copy.is_empty() ? known : by_trail(copy, passed, known);
  while (place && place->lacked > 0 && place->next < copy.end()) {
    // Null packets fit any count, so at a break the content goes first.
    std::optional<CopyPlace> further;
    if (copy[place->next].break_before == nullptr) further = by_count(copy, passed, *place);
    if (!further) further = by_telling_packet(copy, passed, *place);
    if (!further && exact_hole_before(copy[place->next])) further = by_count(copy, passed, *place);
    if (!further) break;
    place = further;
  }
  return place;
}

std::optional<Serial> first_ahead(const PacketLog& copy, const PacketLog& passed, CopyPlace place) {
  const auto [next, lacked] = place;
  if (lacked == 0) return next;

  // If what the copy lacks was passed on with no hole, any packet that is not in it comes later.
  bool is_unbroken = copy[next].break_before != nullptr && lacked <= passed.size();
  std::unordered_set<std::string_view> lacking;
  for (Serial serial = passed.end() - lacked; is_unbroken && serial < passed.end(); ++serial) {
    is_unbroken = passed[serial].break_before == nullptr;
    lacking.insert(text_of(passed[serial].bytes));
  }
  if (!is_unbroken) {
    const PacketLog::Entry* open = open_picture(passed);
    const std::optional<Serial> first = first_new_picture(copy, passed, next);
    return open != nullptr && first && follows(*open, copy[*first]) ? first : std::nullopt;
  }
  if (exact_hole_before(copy[next]) >= lacked) return next;
  for (Serial serial = next; serial < copy.end(); ++serial) {
    if (!lacking.contains(text_of(copy[serial].bytes))) return serial;
  }
  return std::nullopt;
}

std::optional<Serial> first_new_picture(const PacketLog& copy, const PacketLog& passed,
                                        Serial from) {
  for (Serial serial = from; serial < copy.end(); ++serial) {
    if (copy[serial].is_anchor && !is_among(passed, copy[serial])) return serial;
  }
  return std::nullopt;
}

std::optional<Serial> first_picture_since(const PacketLog& copy, const PacketLog& passed,
                                          Serial from) {
  Serial last = passed.end();
  while (last > passed.begin() && !passed[last - 1].is_anchor) --last;
  if (last > passed.begin()) {
    const LocalTime since = passed[last - 1].arrived + kSameMoment;
    while (from < copy.end() && copy[from].arrived < since) ++from;
  }
  return first_new_picture(copy, passed, from);
}

bool comes_first(const PacketLog& copy, Serial next, const PacketLog& other, Serial other_next) {
  for (Serial serial = other_next; serial < other.end(); ++serial) {
    const std::optional<Serial> found = copy.find_packet(other[serial]);
    if (found >= next + (serial - other_next) && other.find_packet(other[serial])) return true;
    if (other[serial].ends_datagram) break;
  }
  const PacketLog::Entry* picture = next_picture(copy, next);
  const PacketLog::Entry* others = next_picture(other, other_next);
  return picture != nullptr && others != nullptr && follows(*picture, *others);
}

bool picture_goes_on_alike(const PacketLog& copy, Serial next, const PacketLog& other,
                           Serial other_next) {
  next = next_of_picture(copy, next);
  other_next = next_of_picture(other, other_next);
  return next < copy.end() && other_next < other.end() && copy[next].hash == other[other_next].hash;
}

bool has_more_of_picture(const PacketLog& copy, Serial next, const PacketLog& other,
                         Serial other_next) {
  other_next = next_of_picture(other, other_next);
  if (other_next == other.end() || picture_goes_on_alike(copy, next, other, other_next))
    return false;
  for (; next < copy.end(); ++next) {
    if (copy[next].hash == other[other_next].hash) return true;
  }
  return false;
}

}  // namespace lockstep
