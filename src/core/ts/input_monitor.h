#pragma once

// Keeps the input's status, and tells the operator what is wrong with it without flooding the log.

#include <array>
#include <string>

#include "core/ts/framer.h"

namespace lockstep::ts {

class InputMonitor {
 public:
  explicit InputMonitor(EventSink& events) : events_(events) {}

  void note_packets(LocalTime now, size_t bytes);
  void note_junk(LocalTime now, ByteView junk);
  void note_format(LocalTime now, std::string format);
  void note_legs(std::vector<LegStatus> legs);
  /// Something that the encoder leaves out and viewers need. `advice` is a string literal.
  void note_omission(LocalTime now, std::string_view advice);
  /// `damage` is a string literal, or empty.
  void note_frame(LocalTime now, Duration eaten, std::string_view damage);
  /// Of frames that had seemed sound.
  void note_skipped(size_t frames, std::string_view damage);

  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;
  [[nodiscard]] InputStatus status(LocalTime now) const;

 private:
  [[nodiscard]] LocalTime junk_report_due() const;

  EventSink& events_;
  InputStatus status_;
  LocalTime last_packet_ = kLongAgo;
  /// When the input counts as stopped, unless more comes.
  LocalTime stops_at_ = kLongAgo;

  /// The start of the junk since the last packet.
  Bytes junk_start_;
  LocalTime junk_since_{};
  LocalTime junk_reported_ = kLongAgo;
  size_t junk_bytes_ = 0;

  LocalTime omission_reported_ = kLongAgo;

  std::string reported_format_;
  LocalTime format_reported_ = kLongAgo;

  std::uint64_t unreported_damage_ = 0;
  std::string_view damage_;
  LocalTime damage_reported_ = kLongAgo;

  /// The worst in this period and in the one before.
  std::array<Duration, 2> eaten_{};
  LocalTime eaten_since_ = kLongAgo;
};

}  // namespace lockstep::ts
