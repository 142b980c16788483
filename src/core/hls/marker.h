#pragma once

#include <optional>

#include "core/base/frame.h"
#include "core/hls/marks.h"
#include "core/hls/opening_tables.h"

namespace lockstep {

/// Runs at the source, and decides where every edge cuts the feed into HLS segments and parts.
class Marker {
 public:
  /// The marks for each frame that the source signs, in order, with all its other fields set.
  Bytes mark(const Frame& frame);

  /// Continues an earlier run, of this source or another, in a new epoch. Only the capture time
  /// and the marks of `newest` are read, and edges may have seen later frames than that.
  void resume(const Frame& newest);

 private:
  struct Stamps {
    Epoch epoch = 0;
    FeedTime capture{};
    std::optional<ts::Ticks> dts;
  };
  struct EarlierRun {
    Marks marks;
    FeedTime capture{};
  };

  static Stamps stamps_of(const Frame& frame);
  static Duration step_between(const Stamps& earlier, const Stamps& later);
  static bool breaks_between(const Stamps& earlier, const Stamps& later);
  [[nodiscard]] bool tracks_changed() const;
  void continue_earlier_run(const Frame& frame);
  void start_afresh();
  void extend_lead_in(const Frame& frame);
  void extend_segment(const Frame& frame, Duration step);
  void choose_target();
  void end_segment();
  void open_segment(const Frame& frame);
  [[nodiscard]] Duration longest_segment() const;

  Marks marks_{.part = Marks::kLeadIn};
  std::optional<Stamps> previous_;
  OpeningTables tables_;
  /// When a keyframe last opened a segment. Players must be told of a change.
  std::vector<ts::Stream> tracks_;
  std::optional<EarlierRun> earlier_run_;
  /// From the start of the segment, or of the lead-in, to the current frame.
  Duration position_{};
  Duration part_start_{};
  Duration last_step_{};
  Milliseconds segment_date_{};
  bool opened_at_keyframe_ = false;
};

}  // namespace lockstep
