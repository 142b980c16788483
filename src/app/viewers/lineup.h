#pragma once

// Which feeds are served, and to whom. It changes seldom, so each change makes a new one, and the
// serving threads read theirs without a lock.

#include <map>
#include <mutex>

#include "app/viewers/served_feed.h"
#include "app/viewers/settings.h"
#include "app/viewers/target.h"

namespace lockstep {

struct Lineup {
  /// The feed that a request is about, or a programme's feeds.
  struct Selection {
    std::vector<std::string_view> names;
    /// Those of them that are served now.
    std::vector<std::shared_ptr<const ServedFeed>> feeds;
    /// Some of them are served now or will be, as when a match begins.
    bool is_expected = false;
    std::optional<Duration> date_offset;

    [[nodiscard]] std::optional<UtcTime> date(LocalTime now) const;
    /// The newest date that all of them have played.
    [[nodiscard]] std::optional<UtcTime> due(LocalTime now) const;
  };

  /// It views this and `target`.
  [[nodiscard]] Selection select(const ViewerTarget& target) const;

  ViewerAccess access;
  /// Answers URLs that name no feed.
  std::string default_feed;
  /// All that the edge is set up to take, whether or not it has a right to them now.
  std::vector<std::string> expected_feeds;
  /// The date that sources sign, less local time, for a feed that has yet to play.
  std::optional<Duration> date_offset;
  std::map<std::string, std::shared_ptr<const ServedFeed>, std::less<>> feeds;
};

class SharedLineup {
 public:
  [[nodiscard]] std::shared_ptr<const Lineup> get() const {
    const std::scoped_lock lock(mutex_);
    return lineup_;
  }

  template <class Edit>
  void change(const Edit& edit) {
    const std::scoped_lock lock(mutex_);
    auto next = std::make_shared<Lineup>(*lineup_);
    edit(*next);
    lineup_ = std::move(next);
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const Lineup> lineup_ = std::make_shared<const Lineup>();
};

}  // namespace lockstep
