#pragma once

// Outputs outlast the feed's node, which closes when a right ends. They are kept here, so that a
// decoder stays connected through that.

#include <map>
#include <mutex>
#include <optional>

#include "app/config/config.h"
#include "app/program/backup_playout.h"
#include "app/program/channel_outputs.h"
#include "app/program/taker_gate.h"
#include "app/program/viewed_feed.h"
#include "app/status/snapshot.h"
#include "core/host/output_states.h"
#include "os/io/outputs.h"
#include "os/net/inheriting_mutex.h"

namespace lockstep {

/// Where an edge's frames of one feed go: its outputs and its viewers.
class Destinations final : public FrameOutput {
 public:
  /// `backup` may be null.
  Destinations(const std::string& feed, EventSink& events, BackupPlayout* backup);

  /// Before set_outputs(): the frames are offered to the site's channel too, unless that is null,
  /// and to those of the `takers` that have a right to them.
  void set_channel(ChannelOutputs* channel, TakerChannels takers = {});
  /// Leaves the outputs that have not changed undisturbed.
  void set_outputs(const std::vector<StreamUrl>& outputs);
  /// Calls `use` with the outputs, while no frame is written to them.
  void with_outputs(const std::function<void(Outputs&)>& use) {
    const std::scoped_lock lock(writing_);
    use(outputs_);
  }
  /// An output that names a site gets only the frames that were captured in that site's times.
  /// Both change at once, so that no frame goes out by a right without its selection.
  void set_rights(TakersRights rights, std::shared_ptr<const SelectionsBySite> selections = {});
  // As in Outputs.
  void recall(const std::vector<ReceiverNote>& notes, const std::vector<OutputName>& names);
  std::vector<ReceiverNote> notes();
  std::vector<OutputName> names();
  void set_batons(Baton::Maker make);
  void hand_over(const std::function<bool(Duration shift)>& has_more);
  /// Where to serve the feed from the next open() on.
  void set_viewers(ViewerServer& server, const std::string& feed);

  // Outputs stay connected while the feed is closed, as for want of a right, but viewers get
  // nothing.
  void open(bool has_right_just_begun = false);
  void close();
  /// As close(), but viewers are served what has played for a while yet, since players are behind.
  void finish(LocalTime now);
  void tick(LocalTime now);

  std::vector<TakenCue> play(LocalTime now, Duration shift, std::vector<Cue> cues) override;
  [[nodiscard]] bool keeps_cues() const override { return backup_ != nullptr; }
  /// A channel is shared by all feeds, and so is the list of lanes, which the first play() joins.
  [[nodiscard]] bool stands_alone() const override {
    return !looks_ahead() && lanes_.size() > shifts_.size();
  }
  std::vector<TakenCue> collect(Duration shift) override;
  void note_stall(Duration shift, Cause cause) override;
  void note_pause(Duration shift, LocalTime due) override;
  [[nodiscard]] bool looks_ahead() const override {
    return channel_ != nullptr || !taker_channels_.empty();
  }
  bool note_uncued(Duration shift, const Frame& frame) override;
  [[nodiscard]] std::span<const Duration> shifts() const override { return shifts_; }

  [[nodiscard]] HostStatus status() const;
  /// Each taker's, and the edge's own unless that is open. The feed need not be open.
  void add_output_states(OutputStates& output_states) const;
  /// As Outputs::take_deliveries, with the viewers' server as one more output.
  std::vector<OutputDeliveries> take_deliveries();

 private:
  /// Returns whether it was in time. Either playout thread may call it.
  bool output(const Cue& cue);
  /// Returns whether any channel needs to see further.
  bool foresee(Duration shift, const Frame& frame);
  [[nodiscard]] ViewerFeed* viewed() const { return viewers_ ? viewers_->present() : nullptr; }

  EventSink& events_;
  InheritingMutex writing_;
  Outputs outputs_;
  ChannelOutputs* channel_ = nullptr;
  TakerChannels taker_channels_;
  std::string feed_;
  /// By shift.
  std::map<Duration, HoldLog> channel_holds_;
  std::shared_ptr<const SelectionsBySite> selections_;
  TakerGate takers_{events_};
  std::vector<Duration> shifts_;
  std::optional<ViewedFeed> viewers_;
  /// Its next frame is the first that any edge with its right has.
  bool has_no_past_ = false;
  std::vector<FrameFate> given_to_viewers_;
  BackupPlayout* backup_;
  /// By shift. Last, so that they end before what they write to.
  std::map<Duration, BackupPlayout::Lane> lanes_;
};

}  // namespace lockstep
