#include "app/status/collector_thread.h"

#include <random>

#include "app/status/charts.h"
#include "app/status/unasked_feed.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// With their sends, this many take about a quarter of a millisecond.
constexpr size_t kErrandsInATurn = 32;
// If the feed's thread falls this far behind, messages are dropped. Their senders repeat them.
constexpr size_t kMostErrands = 32'768;
// A snapshot walks every node, so those of a large set are made less often.
constexpr Duration kPauseForEachNode = 1ms;
constexpr Duration kLongestPause = 450ms;
/// But they never take over about a fifth of the thread, which has to keep up with the reports.
constexpr Duration kLeastPauseForEachNode = 50us;

void move_to(auto& list, auto& more) {
  std::ranges::move(more, std::back_inserter(list));
  more.clear();
}

}  // namespace

void CollectorThread::Work::take(Work& later) {
  inboxes.take(later.inboxes);
  move_to(closed, later.closed);
  if (later.key) key = std::exchange(later.key, {});
  if (later.undelivered) undelivered = std::exchange(later.undelivered, {});
  if (!later.snapshots.empty()) snapshots = std::exchange(later.snapshots, {});
}

CollectorThread::CollectorThread(std::filesystem::path as_run_folder, const Credentials& own)
    : writer_(std::move(as_run_folder), own),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

CollectorThread::~CollectorThread() {
  const std::lock_guard lock(mutex_);
  passed_.take(unpassed_);
}

CollectorThread::Desk CollectorThread::open() { return Desk{++opened_}; }

void CollectorThread::collect(Desk desk, Inbox inbox) {
  unpassed_.inboxes.add(desk, std::move(inbox));
}

void CollectorThread::close(Desk desk) { unpassed_.closed.push_back(desk); }

void CollectorThread::publish(std::vector<std::pair<Desk, Snapshot>> feeds) {
  unpassed_.snapshots = std::move(feeds);
}

void CollectorThread::exchange(const std::function<void(Desk, Errand)>& run) {
  if (std::unique_lock lock(mutex_, std::try_to_lock); lock) {
    const bool has_work = !unpassed_.empty();
    passed_.take(unpassed_);
    if (errands_run_ == errands_.size()) {
      errands_.clear();
      errands_.swap(finished_);
      errands_run_ = 0;
    }
    if (known_trouble_ != trouble_) known_trouble_ = trouble_;
    lock.unlock();
    if (has_work) has_work_.notify_one();
  }
  const size_t end = std::min(errands_.size(), errands_run_ + kErrandsInATurn);
  for (; errands_run_ < end; ++errands_run_) {
    run(errands_[errands_run_].first, std::move(errands_[errands_run_].second));
  }
}

Snapshots CollectorThread::latest() const {
  const std::lock_guard lock(latest_mutex_);
  return latest_;
}

void CollectorThread::run(const std::stop_token& stop) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (!has_work_.wait(lock, stop, [this] { return !passed_.empty(); })) return;
    Work work = std::exchange(passed_, {});
    lock.unlock();

    if (work.key) writer_.change_key(*work.key);
    Errands errands;
    for (auto& [desk, inbox] : work.inboxes.all()) collect_now(desk, std::move(inbox), errands);
    if (work.undelivered) writer_.note_undelivered(*std::move(work.undelivered));
    std::optional<std::string> trouble = writer_.trouble();
    lock.lock();
    if (finished_.size() < kMostErrands) move_to(finished_, errands);
    trouble_.swap(trouble);
    lock.unlock();

    if (!work.snapshots.empty()) publish_now(std::move(work.snapshots));
    for (const Desk desk : work.closed) {
      feeds_.erase(desk);
      open_desks_.erase(desk);
    }
  }
}

void CollectorThread::collect_now(Desk desk, Inbox inbox, Errands& errands) {
  if (!feeds_.contains(desk)) {
    feeds_.emplace(desk, Feed{Collector(std::random_device{}()), std::make_shared<Charts>()});
  }
  Feed& feed = feeds_.at(desk);
  if (inbox.is_closed) {
    open_desks_.erase(desk);
  } else {
    open_desks_.insert(desk);
  }
  inbox.viewpoint.feeds = open_desks_.size();
  feed.unstored.erase(feed.unstored.begin(),
                      std::ranges::upper_bound(feed.unstored, writer_.stored()));
  inbox.disk = {.unstored = feed.unstored.size(), .is_behind = writer_.is_behind()};
  if (feed.past.valid() && feed.past.wait_for(0s) == std::future_status::ready) {
    feed.collector.recall(feed.past.get());
  }
  const std::string name = inbox.viewpoint.feed;
  Harvest harvest = feed.collector.collect(std::move(inbox));
  if (harvest.wants_past) feed.past = writer_.recall(name);
  for (Errand& errand : harvest.errands) errands.emplace_back(desk, std::move(errand));
  for (NodeEntry& named : harvest.entries) {
    if (named.entry.from <= UtcTime{}) named.entry.from = named.entry.to = utc_now();
    feed.unstored.push_back(writer_.add(std::move(named)));
  }
}

void CollectorThread::publish_now(std::vector<std::pair<Desk, Snapshot>> feeds) {
  const LocalTime taken_at = feeds.front().second.taken_at;
  if (taken_at < publish_at_) return;
  std::vector<const Snapshot*> all;
  all.reserve(feeds.size());
  for (const auto& [desk, snapshot] : feeds) all.push_back(&snapshot);
  const std::shared_ptr<const Outlook> outlook = outlooks_.review(all);
  Snapshots fresh;
  std::int64_t nodes = outlook ? std::ssize(*outlook->hosts) : 0;
  for (auto& [desk, snapshot] : feeds) {
    snapshot.outlook = outlook;
    if (const auto feed = feeds_.find(desk); feed != feeds_.end()) {
      snapshot.cluster = feed->second.collector.snapshot();
      describe_if_unasked(snapshot);
      nodes += std::ssize(snapshot.cluster.nodes);
      snapshot.charts = feed->second.charts;
      feed->second.charts->add(snapshot);
    } else {
      snapshot.charts = std::make_shared<Charts>();
    }
  }
  const Duration extra_pause =
      std::max<Duration>((nodes * kLeastPauseForEachNode) - kLongestPause, 0ms);
  publish_at_ = taken_at + std::min(nodes * kPauseForEachNode, kLongestPause) + extra_pause;
  for (auto& [desk, snapshot] : feeds) {
    snapshot.extra_pause = extra_pause;
    fresh.push_back(std::make_shared<const Snapshot>(std::move(snapshot)));
  }
  const std::lock_guard lock(latest_mutex_);
  latest_.swap(fresh);
}

}  // namespace lockstep
