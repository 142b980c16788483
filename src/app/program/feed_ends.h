#pragma once

// Where a host's feeds enter and leave it: a source's inputs, and an edge's outputs and viewers.
// One feed's are set up and taken down without holding up another's.

#include <poll.h>

#include <future>
#include <list>
#include <map>

#include "app/program/destinations.h"
#include "app/program/feed_events.h"
#include "app/program/hub_takers.h"
#include "core/control/channel_facts.h"
#include "core/host/host.h"
#include "core/input/content_watch.h"
#include "os/io/input.h"
#include "os/net/helper_threads.h"

namespace lockstep {

class FeedEnds {
 public:
  /// Throws std::runtime_error if the viewers' port is taken.
  FeedEnds(const Config& config, HelperThreads& helpers, EventSink& log);
  ~FeedEnds();
  FeedEnds(const FeedEnds&) = delete;
  FeedEnds& operator=(const FeedEnds&) = delete;

  /// Takes from the host what the new feeds of `config` need, or throws and changes nothing.
  void prepare(const Config& config);
  /// Sets up what is new in `config`, and gives running feeds their new inputs, outputs and tokens.
  /// It follows prepare(), and does not throw.
  void add(const Config& config);
  /// Takes down the feeds that `config` lacks. The host must have closed them.
  void remove_all_but(const Config& config);

  /// Before the first frame: takes up what take_unsaved_receivers() gave before a restart.
  void restore_receivers(ByteView saved);
  /// What to store of the outputs' receivers, if enough has changed since the last call.
  std::optional<Bytes> take_unsaved_receivers();

  /// The next program's outputs wait for these batons, so set them before it is started. Throws
  /// what `make` does.
  void set_batons(Baton::Maker make);
  /// Again and again before a source hands over. Returns the longest that any input waits here.
  Duration prepare_inputs(LocalTime now, Host& host);
  /// Before the inputs are first drained, if there was a program before this one.
  void take_inputs_over(Host& host);
  /// Whether the channel is too near a cut to be handed over.
  [[nodiscard]] bool is_near_cut(LocalTime now, Host& host) const;
  /// Once the host has been handed over: passes on each output that has had its last frame.
  void hand_over_finished(Host& host);

  /// Only of an edge's feed.
  Destinations& destinations(const std::string& feed) { return *feeds_.at(feed)->destinations; }
  /// Empty once a reload has taken the feed away.
  std::vector<OutputDeliveries> take_deliveries(const std::string& feed) {
    return feeds_.contains(feed) ? destinations(feed).take_deliveries()
                                 : std::vector<OutputDeliveries>{};
  }
  HubTakers& takers() { return takers_; }
  [[nodiscard]] OutputStates output_states() const;
  /// Gives an edge's channel, and its takers', their schedules, and records the cuts.
  void run_channel(Host& host, const Config& config);
  /// Only of a source's feed.
  io::ContentWatch& content(const std::string& feed) { return *feeds_.at(feed)->content; }
  /// In the job of a source's feed.
  void read_input(Host& host, Node& node);
  [[nodiscard]] bool has_input(const std::string& feed) const;
  /// Returns once their UDP sockets are free for another process to read.
  void close_inputs();
  /// Appends a descriptor for each input.
  void watch_inputs(std::vector<pollfd>& watched) const;
  /// Moves the host's own thread off the processor of the one that plays when it is held up.
  void tick(LocalTime now, const Host& host);

  /// Writes every feed's frames that are due, so that none waits for the rest of a turn's work.
  void output_due() {
    if (backup_) backup_->output_due();
  }
  void keep_apart_from_backup() const;
  /// From then on only the host's own thread outputs frames. Returns whether another did until now.
  bool dismiss_backup();

 private:
  struct Ends {
    FeedEvents events;
    std::optional<Input> input;
    std::optional<io::ContentWatch> content;
    std::optional<Destinations> destinations;
    bool is_drawn = true;
  };

  HelperThreads& helpers_;
  EventSink& log_;
  std::optional<ViewerServer> viewers_;
  ChannelOutputs channel_{log_};
  /// What the channel's schedule was last made from.
  ChannelFacts scheduled_;
  HubTakers takers_{log_};
  std::optional<BackupPlayout> backup_;
  std::map<std::string, std::unique_ptr<Ends>> feeds_;
  std::vector<ReceiverNote> saved_notes_;
  std::vector<OutputName> saved_names_;
  Bytes saved_leads_;
  /// Between prepare() and add().
  std::map<std::string, std::unique_ptr<Ends>> prepared_;
  /// An input or output may take a while to close.
  std::list<std::future<void>> closing_;
};

}  // namespace lockstep
