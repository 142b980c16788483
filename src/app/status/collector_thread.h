// Collecting grows with the set, and the feed's thread has deadlines. So all of a host's collectors
// run on this thread, and the feed's thread never waits for it: what cannot be handed over at once
// is handed over in the next turn.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <set>
#include <thread>

#include "app/record/as_run_writer.h"
#include "app/status/inbox_queue.h"
#include "app/status/outlook.h"
#include "app/status/snapshot.h"
#include "core/telemetry/collector.h"

namespace lockstep {

/// Only latest() may be called from another thread than the feed's.
class CollectorThread {
 public:
  using Desk = InboxQueue::Desk;

  CollectorThread(std::filesystem::path as_run_folder, const Credentials& own);
  /// Waits until all entries are on disk.
  ~CollectorThread();
  CollectorThread(const CollectorThread&) = delete;
  CollectorThread& operator=(const CollectorThread&) = delete;

  Desk open();
  void collect(Desk desk, Inbox inbox);
  void close(Desk desk);
  /// The record is sealed with this key from now on.
  void change_key(const Credentials& own) { unpassed_.key = own; }
  // As in AsRunWriter.
  void note_undelivered(std::vector<Undelivered> all) { unpassed_.undelivered = std::move(all); }
  auto take_undelivered() { return writer_.take_undelivered(); }
  /// Each snapshot gets the cluster that its desk sees, if it has one, and they become latest().
  void publish(std::vector<std::pair<Desk, Snapshot>> feeds);
  /// Passes on the calls above, and gives `run` a few of the errands that have come of earlier
  /// ones.
  void exchange(const std::function<void(Desk, Errand)>& run);
  /// Whether the last exchange() left some for the next, which should then come soon.
  [[nodiscard]] bool has_errands() const { return errands_run_ < errands_.size(); }

  /// Why entries are not reaching the disk, if they are not.
  [[nodiscard]] const std::optional<std::string>& trouble() const { return known_trouble_; }
  [[nodiscard]] Snapshots latest() const;

 private:
  using Errands = std::vector<std::pair<Desk, Errand>>;
  struct Work {
    InboxQueue inboxes;
    std::vector<Desk> closed;
    /// Only the newest are worth making.
    std::vector<std::pair<Desk, Snapshot>> snapshots;
    std::optional<Credentials> key;
    std::optional<std::vector<Undelivered>> undelivered;

    [[nodiscard]] bool empty() const {
      return inboxes.empty() && closed.empty() && snapshots.empty() && !key && !undelivered;
    }
    void take(Work& later);
  };
  struct Feed {
    Collector collector;
    std::shared_ptr<Charts> charts;
    /// The writer's numbers for those of its entries that are not yet on disk.
    std::deque<std::uint64_t> unstored;
    /// Valid from when the collector asks for it until it is handed over.
    std::future<std::vector<NodeEntry>> past;
  };

  void run(const std::stop_token& stop);
  void collect_now(Desk desk, Inbox inbox, Errands& errands);
  void publish_now(std::vector<std::pair<Desk, Snapshot>> feeds);

  // Of the feed's thread.
  std::uint64_t opened_ = 0;
  Work unpassed_;
  Errands errands_;
  size_t errands_run_ = 0;
  std::optional<std::string> known_trouble_;

  std::mutex mutex_;
  std::condition_variable_any has_work_;
  Work passed_;
  Errands finished_;
  std::optional<std::string> trouble_;

  mutable std::mutex latest_mutex_;
  Snapshots latest_{std::make_shared<const Snapshot>()};

  // Of this thread.
  AsRunWriter writer_;
  std::map<Desk, Feed> feeds_;
  /// Those of them whose feed is still in the plan.
  std::set<Desk> open_desks_;
  LocalTime publish_at_ = kLongAgo;
  OutlookMaker outlooks_;
  /// Last, so that it ends before the rest goes.
  std::jthread thread_;
};

}  // namespace lockstep
