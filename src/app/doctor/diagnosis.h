#pragma once

// The doctor first measures, and then judges. Judging needs only the facts, so every finding can be
// tested without a network.

#include "app/doctor/survey.h"
#include "core/node/settings.h"

namespace lockstep {

/// How late the machine woke a thread that slept as playout does.
struct TimerDelay {
  Duration typical{};
  Duration worst{};
  bool realtime = false;
};

/// Everything that the doctor has measured.
struct Facts {
  Certificate certificate;
  NodeSettings settings;
  FeedSettings feed;
  /// Those that the node takes or publishes. With none, each server speaks of its foremost.
  std::vector<std::string> feeds;
  /// The host's date less local time.
  Duration host_date_offset{};
  UtcTime host_date{};
  int socket_buffer_bytes = 0;
  /// What the kernel grants a process without privileges.
  std::optional<int> plain_socket_buffer_bytes;
  std::vector<std::string> cards_that_do_not_segment;
  TimerDelay timer;
  /// The node's own account, if it is running.
  std::optional<Description> running;
  /// What failed outright, such as a name that does not resolve.
  std::vector<std::string> failures;
  std::vector<Visit> visits;
  /// It has a `tcp_join`.
  bool may_use_tcp = false;
};

enum class Verdict : std::uint8_t {
  kFine,
  /// It cannot be checked from here, or as things stand.
  kUnknown,
  /// The promises hold for now, but with no margin or not through a failure.
  kRisk,
  kBroken,
};

struct Finding {
  Verdict verdict = Verdict::kFine;
  /// A string literal.
  std::string_view topic;
  std::string text;
};

/// Says in plain words what would break the promises.
std::vector<Finding> diagnose(const Facts& facts);

}  // namespace lockstep
