#pragma once

#include <optional>
#include <unordered_map>

#include "lab/viewers/audience.h"

namespace lockstep::lab {

/// What viewers received, with repeats left out, to be checked when all that was sent is known.
class Evidence {
 public:
  /// A frame of a part or stream, with the hash of the one before it there, if any. Only a stream
  /// may skip frames.
  void add_frame(const Sighting& frame, std::optional<std::uint64_t> previous, bool in_part);
  /// The hash of all of a part.
  void add_part(const std::string& name, std::uint64_t hash);
  void add_wrong(const std::string& what);

  void merge(const Evidence& other);
  /// Fills in `report.wrong` and `report.first_wrong`.
  void judge(std::span<const Sighting> sent, AudienceReport& report);

 private:
  struct Received {
    Sighting frame;
    std::optional<std::uint64_t> previous;
    bool in_part = false;
  };

  std::unordered_map<std::uint64_t, Received> frames_;
  std::unordered_map<std::string, std::uint64_t> parts_;
  std::uint64_t wrong_ = 0;
  std::string first_wrong_;
};

/// Cuts one response's body into frames, for the evidence.
class BodyChecker {
 public:
  BodyChecker(Evidence& evidence, bool is_part);

  /// Takes bytes cut anywhere. Returns how many frames they completed.
  size_t add(ByteView bytes);
  /// For a part that has arrived whole.
  void finish(const std::string& name);

 private:
  void add_packets(ByteView packets);
  void take(const Sighting& frame);

  Evidence& evidence_;
  bool is_part_;
  FrameCutter cutter_;
  Bytes partial_packet_;
  /// The first few packets.
  Bytes first_bytes_;
  std::optional<std::uint64_t> previous_;
  std::uint64_t hash_ = 0;
  size_t frames_ = 0;
};

}  // namespace lockstep::lab
