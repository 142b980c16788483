#pragma once

// What a hub does for its [takers] besides their feeds' streams, which are outputs like any other:
// it runs a channel for each, says what each selects, and hangs up when a right has ended.

#include <set>

#include "app/config/config.h"
#include "app/program/channel_outputs.h"
#include "core/control/channel_facts.h"
#include "core/control/hubs.h"
#include "core/host/host.h"
#include "core/host/output_states.h"

namespace lockstep {

class HubTakers {
 public:
  explicit HubTakers(EventSink& log) : log_(log) {}

  /// Leaves the receivers of those that have not changed connected.
  void set(const std::vector<HubTaker>& takers);
  /// The feed's own outputs, and each taker's stream of it.
  [[nodiscard]] std::vector<StreamUrl> outputs_of(const FeedConfig& feed) const;
  /// With those of takers that have just left, whose last frames are still to be accounted for.
  [[nodiscard]] const TakerChannels& channels() const { return channels_; }

  /// What each taker gets of the feed: what `decisions` select, and else the hub's file. It is the
  /// same list until either changes. Any feed's job may ask.
  std::shared_ptr<const SelectionsBySite> selections_of(
      const std::string& feed, const std::shared_ptr<const Decisions>& decisions,
      std::string_view edge);

  /// Once in each of the host's turns. `date` is the latest that any feed bears.
  void run_channels(LocalTime now, Host& host, std::string_view edge, std::optional<UtcTime> date);
  /// Hangs up on the streams whose right has ended, by `dismiss` if they are a feed's.
  using Dismiss = std::function<void(const std::string& feed, const std::string& site)>;
  void review_rights(LocalTime now, Host& host, std::string_view edge, const Dismiss& dismiss);
  /// After the feeds' own, which they stand in for where those say nothing.
  void add_output_states(OutputStates& output_states) const;

 private:
  struct Taker {
    HubTaker settings;
    ChannelFacts scheduled;
    /// Those to which it had a right at the last review.
    std::set<std::string> feeds;
    /// What its channel carries before any match or switch.
    std::string first_feed;
  };

  static void choose_first_feed(Taker& taker, NodeId id, const Decisions& decisions,
                                std::span<const std::string> feeds,
                                const std::map<std::string, UtcTime>& dates);

  EventSink& log_;
  std::map<std::string, Taker> takers_;
  TakerChannels channels_;
  std::map<std::string, LocalTime> left_at_;
  LocalTime review_at_ = kLongAgo;
  InheritingMutex selecting_;
  std::shared_ptr<const Decisions> selected_by_;
  TakersSelections decided_;
  /// By feed.
  std::map<std::string, std::shared_ptr<const SelectionsBySite>> selections_;
};

}  // namespace lockstep
