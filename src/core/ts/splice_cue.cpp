#include "core/ts/splice_cue.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/progress.h"

namespace lockstep::ts {
namespace {

constexpr std::uint8_t kSpliceTable = 0xfc;
constexpr std::uint8_t kSpliceNull = 0x00;
constexpr std::uint8_t kSpliceInsert = 0x05;
constexpr std::uint8_t kTimeSignal = 0x06;
constexpr std::uint8_t kBandwidthReservation = 0x07;
constexpr std::uint8_t kSegmentationTag = 0x02;
constexpr std::uint32_t kCueIdentifier = 0x43554549;  // "CUEI"
/// Old equipment gives this in place of the command's length.
constexpr size_t kUnstatedLength = 0xfff;
constexpr std::uint64_t kStampMask = (std::uint64_t{1} << 33U) - 1;

double seconds_of(std::uint64_t stamp) { return static_cast<double>(stamp) / 90'000; }

std::string_view command_name(std::uint64_t type) {
  switch (type) {
    case kSpliceNull:
      return "splice_null";
    case 0x04:
      return "splice_schedule";
    case kSpliceInsert:
      return "splice_insert";
    case kTimeSignal:
      return "time_signal";
    case kBandwidthReservation:
      return "bandwidth_reservation";
    case 0xff:
      return "private_command";
    default:
      return "reserved";
  }
}

/// Takes big-endian fields in turn. Those past the end are zero.
struct Fields {
  ByteView rest;
  bool is_cut_short = false;

  ByteView bytes(size_t count) {
    is_cut_short |= count > rest.size();
    const ByteView taken = rest.first(std::min(count, rest.size()));
    rest = rest.subspan(taken.size());
    return taken;
  }
  std::uint64_t number(size_t count) { return big_endian(bytes(count)); }
};

Ticks ticks_of(std::uint64_t stamp) { return static_cast<Ticks>(stamp) * 300; }

/// Breaks, adverts, placement opportunities and blocks of adverts. Each ends with the next type.
SpliceCue::Turn turn_of_segmentation(std::uint64_t type) {
  constexpr std::array<std::uint64_t, 7> kStarts{0x22, 0x30, 0x32, 0x34, 0x36, 0x44, 0x46};
  if (std::ranges::count(kStarts, type) > 0) return SpliceCue::Turn::kOut;
  return std::ranges::count(kStarts, type - 1) > 0 ? SpliceCue::Turn::kIn : SpliceCue::Turn::kNone;
}

// Each of these notes what it reads in `cue`, and returns the same in words.

std::string splice_time(Fields& in, std::uint64_t adjustment, SpliceCue& cue) {
  const std::uint64_t first = in.number(1);
  if ((first & 0x80U) == 0) return ", at once";
  const std::uint64_t stamp = (first << 32U) | in.number(4);
  if (!cue.pts) cue.pts = ticks_of((stamp + adjustment) & kStampMask);
  return fmt::format(", at PTS {:.3f} s", seconds_of((stamp + adjustment) & kStampMask));
}

std::string splice_insert(Fields& in, std::uint64_t adjustment, SpliceCue& cue) {
  std::string text = fmt::format(", event {}", in.number(4));
  if ((in.number(1) & 0x80U) != 0) return text + ", cancelled";
  const std::uint64_t flags = in.number(1);
  const bool is_of_program = (flags & 0x40U) != 0;
  const bool is_immediate = (flags & 0x10U) != 0;
  cue.turn = (flags & 0x80U) != 0 ? SpliceCue::Turn::kOut : SpliceCue::Turn::kIn;
  text += (flags & 0x80U) != 0 ? ", out of the network" : ", back to the network";
  // A splice of single components has a time for each, and the first stands for those without.
  const std::uint64_t times = is_of_program ? 1 : in.number(1);
  for (std::uint64_t index = 0; index < times; ++index) {
    in.bytes(is_of_program ? 0 : 1);
    const std::string time = is_immediate ? ", at once" : splice_time(in, adjustment, cue);
    if (index == 0) text += time;
  }
  if ((flags & 0x20U) != 0) {
    const std::uint64_t length = in.number(5) & kStampMask;
    cue.length = ticks_of(length);
    text += fmt::format(", for {:.1f} s", seconds_of(length));
  }
  in.bytes(4);
  return text;
}

std::string segmentation(Fields in, SpliceCue& cue) {
  if (in.number(4) != kCueIdentifier) return "";
  const std::string event = fmt::format("; segmentation event {}", in.number(4));
  if ((in.number(1) & 0x80U) != 0) return event + ", cancelled";
  const std::uint64_t flags = in.number(1);
  if ((flags & 0x80U) == 0) in.bytes(6 * in.number(1));
  const bool has_length = (flags & 0x40U) != 0;
  const std::uint64_t stamps = has_length ? in.number(5) : 0;
  const std::string length = has_length ? fmt::format(", for {:.1f} s", seconds_of(stamps)) : "";
  in.bytes(in.number(2) & 0xffU);
  const std::uint64_t type = in.number(1);
  if (!in.is_cut_short && cue.turn == SpliceCue::Turn::kNone) {
    cue.turn = turn_of_segmentation(type);
    if (has_length) cue.length = ticks_of(stamps);
  }
  return in.is_cut_short ? "; a descriptor that is cut short"
                         : fmt::format("{} of type {:#04x}{}", event, type, length);
}

}  // namespace

std::optional<SpliceCue> read_splice_cue(ByteView section) {
  Fields in{section.first(section.size() - std::min<size_t>(section.size(), 4))};
  if (in.number(4) >> 24U != kSpliceTable) return std::nullopt;
  const std::uint64_t adjustment = in.number(5);
  if (adjustment >> 39U != 0) return SpliceCue{"encrypted", "encrypted"};
  const size_t length = in.number(4) & kUnstatedLength;
  const std::uint64_t type = in.number(1);
  const std::string_view name = command_name(type);

  SpliceCue cue{name};
  std::string details;
  Fields command = in;
  if (type == kSpliceInsert) details = splice_insert(command, adjustment, cue);
  if (type == kTimeSignal) details = splice_time(command, adjustment, cue);
  in.bytes(length != kUnstatedLength ? length : in.rest.size() - command.rest.size());
  Fields loop{in.bytes(in.number(2))};
  for (Progress progress; progress.has_left(loop.rest.size());) {
    const std::uint64_t tag = loop.number(1);
    const ByteView body = loop.bytes(loop.number(1));
    if (tag == kSegmentationTag) details += segmentation({body}, cue);
  }
  cue.is_cut_short = in.is_cut_short || command.is_cut_short;
  if (cue.is_cut_short) details = ", cut short";
  if ((type == kSpliceNull || type == kBandwidthReservation) && details.empty())
    return std::nullopt;
  cue.text = std::string(name) + details;
  return cue;
}

}  // namespace lockstep::ts
