#pragma once

// A site's channel: the outputs that change feed. Every feed's playout offers it each frame, and it
// writes those that core/egress/switcher.h chooses.

#include <deque>
#include <map>
#include <mutex>

#include "app/program/channel_viewers.h"
#include "core/channel/lane.h"
#include "core/control/notice.h"
#include "core/host/output_states.h"
#include "os/io/outputs.h"
#include "os/net/baton.h"
#include "os/net/inheriting_mutex.h"

namespace lockstep {

OutputState state_of(const OutputStatus& output);

/// write() may be called from any playout thread, and the rest only from the host's own.
class ChannelOutputs {
 public:
  /// With a `taker`, it is that site's channel at this hub.
  explicit ChannelOutputs(EventSink& events, std::string taker = "")
      : taker_(std::move(taker)), outputs_(events) {}

  /// `viewers` may be null. If it `has_twin`, its numbers must be those of another edge.
  void set_outputs(const std::vector<StreamUrl>& outputs, ViewerServer* viewers, bool has_twin);
  /// Calls `use` with the outputs, while no frame is written to them.
  void with_outputs(const std::function<void(Outputs&)>& use) {
    const std::scoped_lock lock(mutex_);
    use(outputs_);
  }
  void set_schedule(std::vector<Turn> turns);
  /// That of the schedule, so call it after set_schedule().
  void set_freshness(const Freshness& freshness);
  /// Those of its outputs.
  [[nodiscard]] std::vector<Duration> shifts() const;

  /// Returns whether it needs to see further into that feed.
  bool foresee(const std::string& feed, Duration shift, const Frame& frame);
  // As in FrameOutput.
  void note_stall(LocalTime now, const std::string& feed, Cause cause);
  void note_pause(const std::string& feed, Duration shift, LocalTime due);
  /// Returns false if the schedule is too old to say whether the frame is the channel's.
  bool write(const std::string& feed, Release release);
  [[nodiscard]] Duration write_time(const Frame& frame) const { return outputs_.write_time(frame); }
  /// Once in each of the host's turns, before the feeds are advanced.
  void advance(LocalTime now);

  /// Adds what became of that feed's frames here to what its own outputs did.
  void take_deliveries(const std::string& feed, std::vector<OutputDeliveries>& all);
  /// An event for each cut since the last call, with its feed.
  std::vector<std::pair<std::string, Event>> take_receipts();
  /// The feed that it carries now. Empty while it is silent.
  [[nodiscard]] std::string feed() const;
  [[nodiscard]] std::vector<OutputStatus> status() const { return outputs_.status(); }
  /// The channel's viewers count for the feed that it last carried.
  [[nodiscard]] ViewerFeedStatus viewers_of(const std::string& feed) const;
  /// It serves viewers, but could not give them HLS yet.
  [[nodiscard]] bool lacks_playlist() const;
  [[nodiscard]] std::optional<std::string> trouble() const;
  /// Takes its twins' notes, by sender, and returns its own if one is due.
  std::optional<Bytes> talk_to_twins(LocalTime now, const std::map<std::string, Bytes>& notes);

  /// What outlasts a restart.
  struct Memory {
    std::vector<ReceiverNote> notes;
    std::vector<OutputName> names;
    Bytes leads;
  };
  [[nodiscard]] Memory memory() const;
  void recall(Memory memory);

  /// Nothing if no frame of the feed waits to leave at that shift.
  using LatencyOf = std::function<std::optional<Duration>(const std::string& feed, Duration shift)>;
  /// It cannot be handed over then.
  [[nodiscard]] bool is_near_cut(UtcTime date, const LatencyOf& latency_of) const;
  // As in Outputs.
  void set_batons(Baton::Maker make);
  void hand_over(const std::function<bool(const std::string& feed, Duration shift)>& has_more);

 private:
  struct Given {
    std::string feed;
    FrameNumber number = 0;
    /// Two feeds may use one number.
    FeedTime capture{};
  };
  struct Unread {
    std::map<std::string, OutputDeliveries> by_output;
    std::vector<FrameFate> withheld;
    std::vector<FrameFate> viewed;
  };

  /// Goes on with the last program's turn and numbers, if it has passed them.
  void take_over();
  /// For a taker's channel, it also readies `release` for that taker's output.
  ChannelLane::Outcome offer(ChannelLane& lane, const std::string& feed, Release& release);
  void judge(const std::string& feed, Release release, bool is_known);
  /// At the first frame of each shift after a restart.
  void keep_to_twins_count(Duration shift, const ChannelLane& lane, const Frame& frame);
  void share_out_deliveries();
  [[nodiscard]] std::vector<std::pair<UtcTime, UtcTime>> turns_of(const std::string& feed) const;
  [[nodiscard]] bool has_turn(const std::string& feed, UtcTime captured) const;
  [[nodiscard]] OutputDeliveries standing_by(const std::string& feed,
                                             std::vector<FrameFate> withheld) const;
  [[nodiscard]] std::string baton_name() const;

  std::string taker_;
  mutable InheritingMutex mutex_;
  Outputs outputs_;
  std::optional<ChannelViewers> viewers_;
  bool has_outputs_ = false;
  bool has_twin_ = false;
  std::vector<Turn> turns_;
  Freshness freshness_;
  std::map<Duration, ChannelLane> lanes_;
  TwinTalk twins_;
  /// By shift and time: frames that a stall has held up beside a cut, with their feeds.
  std::map<Duration, std::multimap<LocalTime, std::pair<std::string, Release>>> backlogs_;
  /// Of the receivers that have had no frame since the restart.
  std::vector<ReceiverNote> recalled_;
  LocalTime advanced_at_ = kLongAgo;
  Baton next_baton_;
  bool has_taken_over_ = false;
  /// The latest frames that the outputs have had, newest first.
  std::deque<Given> given_;
  /// The feed whose outputs these are: the last one given, until its turn is over.
  std::string carried_;
  /// By output: the newest frame whose fate it has told.
  std::map<std::string, std::optional<FrameNumber>> last_told_;
  LocalTime given_at_ = kLongAgo;
  /// When the next frame should have followed the last that passed at its deadline.
  LocalTime aired_until_ = kLongAgo;
  /// By feed.
  std::map<std::string, Unread> unread_;
  std::vector<std::pair<std::string, Event>> receipts_;
};

/// By site.
using TakerChannels = std::map<std::string, std::shared_ptr<ChannelOutputs>, std::less<>>;

}  // namespace lockstep
