#pragma once

#include "lab/check/log_line.h"
#include "lab/check/report.h"
#include "lab/check/sighting.h"
#include "lab/world/port.h"

namespace lockstep::lab {

struct Record;

/// How an edge is doing so far, for a live display.
struct EdgeProgress {
  std::uint64_t output = 0;
  /// Skipped between its first frame and its latest.
  std::uint64_t skipped = 0;
  /// The true delay of its latest frame.
  std::optional<Duration> delay;
  std::string parent;
  bool stalled = false;
};

/// Judges a run from outside the nodes, on true time. It keeps four bytes for each frame and edge.
///
/// Tell it of a frame's sending before its output, and of each node's outputs, and each node's
/// lines, in order; the rest may come in any order, such as one machine's record after another.
/// Calls about different nodes may run at once, but not beside frame_sent() or fault().
class Checker {
 public:
  explicit Checker(const World& world);
  ~Checker();
  Checker(const Checker&) = delete;
  Checker& operator=(const Checker&) = delete;

  /// `slack` is how long before its first byte the frame may have been captured: how late the lab's
  /// encoder sent it, or 50 ms for a real encoder. Two encoders' frames come merged by time.
  void frame_sent(const Sighting& frame, Duration slack = {}, std::uint32_t encoder = 0,
                  size_t feed = 0);
  /// A second muxer made `copy` of `frame`, and either may be played.
  void frame_remuxed(const Sighting& frame, const Sighting& copy, size_t feed = 0);
  /// That frame may be played at any time, in the place of any feed's.
  void slate_has(const Sighting& frame);
  /// Likewise, whatever follows its picture, as the input's tables do at a slate's end.
  void slate_has_picture(const Sighting& frame);
  /// The slate is these frames, in a loop with so long between two pictures.
  void slate_loops(const std::vector<Sighting>& frames, Duration step);
  [[nodiscard]] bool is_slate(std::uint64_t hash) const;
  void frame_output(NodeIndex edge, const Sighting& frame, size_t feed = 0);
  /// The site of `edge`, its first host, is then judged by these frames alone.
  void frame_merged(NodeIndex edge, const Sighting& frame, size_t feed = 0);
  void channel_output(NodeIndex edge, const ChannelSighting& seen);
  void logged(NodeIndex node, TrueTime when, const LogLine& line);
  /// One that the caller saw for itself.
  void breach(NodeIndex node, Breach breach);
  /// Each fault as it was aimed, with the times at which it really began and ended.
  void fault(const Fault& fault);
  void used(NodeIndex node, const Usage& usage);
  /// After used(), where the lab carried the packets.
  void carried(NodeIndex node, const PortCounters& counters);
  void downloaded(std::uint32_t fault_id, std::uint64_t measured_bytes);

  /// Of the main feed.
  [[nodiscard]] EdgeProgress progress(NodeIndex edge) const;
  /// `ended` is when the run was stopped, if that was before World::run_end().
  [[nodiscard]] Report report(TrueTime ended = kEndOfTime) const;

 private:
  const World& world_;
  /// Each feed has a world and a record of its own. What belongs to hosts is in the main feed's.
  std::vector<World> worlds_;
  std::vector<Record> records_;
};

}  // namespace lockstep::lab
