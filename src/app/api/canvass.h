#pragma once

#include <functional>
#include <future>
#include <optional>
#include <vector>

#include "os/net/os_clock.h"

namespace lockstep {

/// Puts one question to several hosts at once, again and again. One that has lately been silent is
/// still asked, but hardly waited for, so that a dead host does not hold up every request.
template <class Answer>
class Canvass {
 public:
  /// Runs on a thread of its own, perhaps until after ask() has returned. It throws
  /// std::runtime_error if the host at that index does not answer.
  using Question = std::function<Answer(size_t)>;

  Canvass(size_t hosts, Duration patience) : hosts_(hosts), patience_(patience) {}

  /// What each host has said since this call began. Only one thread may call it at a time.
  std::vector<std::optional<Answer>> ask(const Question& question) {
    const LocalTime began = local_now();
    for (size_t index = 0; index < hosts_.size(); ++index) {
      Asked& host = hosts_[index];
      // A late answer is old by now, and shows only that the host is worth waiting for.
      if (host.call.valid() && host.take(began)) host.missed_at = kLongAgo;
      if (host.call.valid()) continue;
      host.call = std::async(std::launch::async, question, index);
      host.asked_at = began;
    }
    std::vector<std::optional<Answer>> answers;
    for (Asked& host : hosts_) {
      const bool was_silent = began < host.missed_at + kSilenceCounts;
      const LocalTime until = began + (was_silent ? kWaitForSilent : patience_);
      answers.push_back(host.asked_at == began ? host.take(until) : std::nullopt);
      host.missed_at = answers.back() ? kLongAgo : local_now();
    }
    return answers;
  }

 private:
  static constexpr Duration kWaitForSilent = 100ms;
  static constexpr Duration kSilenceCounts = 10s;

  struct Asked {
    std::optional<Answer> take(LocalTime until) {
      if (call.wait_for(until - local_now()) != std::future_status::ready) return std::nullopt;
      try {
        return call.get();
      } catch (const std::runtime_error&) {
        return std::nullopt;
      }
    }

    std::future<Answer> call;
    LocalTime asked_at = kLongAgo;
    LocalTime missed_at = kLongAgo;
  };

  std::vector<Asked> hosts_;
  Duration patience_;
};

}  // namespace lockstep
