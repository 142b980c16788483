#pragma once

// A match has 300,000 frames for each feed, and their hashes would take 18 MB at every machine.
// But a feed follows from the scenario's seed. So each machine makes the feed itself and compares
// the hashes on the spot, and records only the times of the frames that match, in two bytes each.
// Any other frame is recorded in full, for the checker to find fault with.

#include <deque>

#include "lab/field/field_record.h"
#include "lab/world/encoder.h"

namespace lockstep::lab {

/// The first encoder's frames, with the times at which they are due to be sent.
class FeedScript {
 public:
  /// `part` is the world of one feed.
  explicit FeedScript(const World& part);
  FeedScript(const FeedScript&) = delete;
  FeedScript& operator=(const FeedScript&) = delete;

  /// Nothing once the encoder has stopped for good.
  std::optional<Sighting> next();

 private:
  Encoder encoder_;
  std::optional<Sighting> cut_;
  FrameCutter cutter_;
};

/// Records the frames of one feed at one machine. Any thread may call it.
class FrameRecorder {
 public:
  FrameRecorder(const World& part, Role role, RecordWriter& record, TrueTime now);

  void add(const Sighting& frame, Duration slack = {});
  /// Hands the open series to the record.
  void flush();

 private:
  void expect_frames_around(TrueTime now);
  [[nodiscard]] bool extend_series(Duration delay, Duration span);
  void end_series(const std::optional<SeenFrame>& stray = {});

  Role role_;
  RecordWriter& record_;
  std::mutex mutex_;
  FeedScript script_;
  /// The script's frames after the last that was seen, and the number of the first of them.
  std::deque<Sighting> expected_;
  std::uint32_t first_expected_ = 0;
  FrameSeries series_;
};

/// Turns series back into frames.
class SeriesReader {
 public:
  explicit SeriesReader(const World& world);

  /// Leaves `record.frames` whole and in order of time. Throws if the scenario has no such frames.
  void expand(FieldRecord& record, Role role);

 private:
  const Sighting& scripted(size_t feed, size_t number);

  /// By feed.
  std::deque<FeedScript> scripts_;
  std::vector<std::vector<Sighting>> frames_;
};

}  // namespace lockstep::lab
