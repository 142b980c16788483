#pragma once

// Where the serving threads find the newest frames and catalog of one feed. Playout never takes
// its lock, so that cannot hold playout up.

#include <atomic>
#include <mutex>

#include "app/viewers/catalog.h"
#include "app/viewers/played_dates.h"
#include "os/http/headcount.h"

namespace lockstep {

class ServedFeed {
 public:
  /// What one thread knows.
  struct Copy {
    std::shared_ptr<const Catalog> catalog;
    /// Refreshing adds to these; the thread takes them away.
    std::vector<StreamFrame> frames;
    std::uint64_t next_frame = 0;
  };

  explicit ServedFeed(std::string feed) : name(std::move(feed)) {}

  void post(Cataloguer::Prepared prepared) {
    const std::scoped_lock lock(mutex_);
    if (prepared.catalog) catalog_.swap(prepared.catalog);
    frames_.push_back(std::move(prepared.frame));
    if (frames_.size() > kFramesKept) frames_.pop_front();
    ++next_frame_;
  }

  /// With none of the frames so far.
  [[nodiscard]] Copy copy() const {
    const std::scoped_lock lock(mutex_);
    return {.catalog = catalog_, .next_frame = next_frame_};
  }

  /// Returns false if the thread was so far behind that some frames had gone.
  bool refresh(Copy& copy) const {
    const std::scoped_lock lock(mutex_);
    copy.catalog = catalog_;
    const std::uint64_t news = next_frame_ - std::exchange(copy.next_frame, next_frame_);
    if (news > frames_.size()) return false;
    copy.frames.insert(copy.frames.end(), frames_.end() - static_cast<std::ptrdiff_t>(news),
                       frames_.end());
    return true;
  }

  /// Of the feeds that had this name before and are still served, the latest first.
  [[nodiscard]] std::vector<std::shared_ptr<const Catalog>> earlier_catalogs() const {
    std::vector<std::shared_ptr<const Catalog>> catalogs;
    for (auto feed = earlier.lock(); feed && !feed->is_gone; feed = feed->earlier.lock()) {
      catalogs.push_back(feed->copy().catalog);
    }
    return catalogs;
  }

  const std::string name;
  /// The one whose place it has taken in the lineup. It is set before that.
  std::weak_ptr<const ServedFeed> earlier;
  std::atomic<bool> is_gone = false;
  /// Its match has, whether or not any of that has reached this edge.
  std::atomic<bool> has_begun = false;
  PlayedDates time;
  /// For a reason of this edge's own, until a frame plays again.
  std::atomic<bool> is_cut_off = false;
  /// It has stopped, while another feed of one of its programmes goes on.
  mutable std::atomic<bool> is_left_behind = false;
  /// Connections that last asked for this feed, other than monitors.
  Headcount viewers;
  Headcount streams;
  /// Set by each viewer's request, as its connection may be too short to be counted.
  mutable std::atomic<bool> was_asked = false;

 private:
  static constexpr size_t kFramesKept = 300;

  mutable std::mutex mutex_;
  std::shared_ptr<const Catalog> catalog_ = std::make_shared<const Catalog>();
  std::deque<StreamFrame> frames_;
  std::uint64_t next_frame_ = 0;
};

}  // namespace lockstep
