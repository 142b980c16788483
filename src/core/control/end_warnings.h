#pragma once

#include "core/control/aside.h"
#include "core/control/decisions.h"

namespace lockstep {

/// Each feed's Decisions::EndWarning, so that a tick only compares dates.
class EndWarnings {
 public:
  explicit EndWarnings(Aside& aside) : aside_(aside) {}

  /// The last one stands until the next has been worked out.
  const std::optional<std::string>& of(const std::shared_ptr<const Decisions>& decisions,
                                       const std::string& feed, UtcTime date) {
    auto& [warning, next] = feeds_[feed];
    if (!next && !warning.holds.contains(date))
      next = aside_.later([=] { return decisions->warning_of_end(feed, date); });
    if (next && *next) warning = **std::exchange(next, nullptr);
    return warning.text;
  }
  void note_new_table() {
    for (auto& [name, feed] : feeds_) feed = {{feed.warning.text, kNoDates}};
  }

 private:
  static constexpr Period kNoDates{{}, {}};

  struct Feed {
    Decisions::EndWarning warning{.holds = kNoDates};
    Later<Decisions::EndWarning> next;
  };

  Aside& aside_;
  std::map<std::string, Feed> feeds_;
};

}  // namespace lockstep
