#include "lab/viewers/audience.h"

#include <deque>
#include <thread>

#include "lab/viewers/seat.h"
#include "os/http/loop.h"
#include "os/net/os_clock.h"

// After <utility>, which they need.
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>

namespace lockstep::lab {

/// One thread, and the viewers that it plays.
class Audience::Stand {
 public:
  Stand(const AudiencePlan& plan, unsigned index) : state_{.plan = plan} {
    std::uint64_t number = 0;
    for (size_t edge = 0; edge < plan.edges.size(); ++edge) {
      for (std::uint64_t seat = 0; seat < plan.edges[edge].viewers; ++seat, ++number) {
        if (number % plan.threads != index) continue;
        seats_.emplace_back(io_.get_executor(), state_, edge, mix(plan.seed) + number);
        co_spawn(io_, seats_.back().run(), boost::asio::detached);
      }
    }
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }

  void request_stop() { thread_.request_stop(); }

  const StandState& join() {
    if (thread_.joinable()) thread_.join();
    return state_;
  }

 private:
  void run(const std::stop_token& stop) {
    become_background_thread("audience", 0);
    while (!stop.stop_requested() && !seats_.empty()) {
      io_.run_for(100ms);
      const LocalTime now = local_now();
      for (Seat& seat : seats_) seat.check_patience(now);
    }
    const LocalTime now = local_now();
    for (Seat& seat : seats_) seat.settle(now);
    seats_.clear();
  }

  StandState state_;
  boost::asio::io_context io_{1};
  std::deque<Seat> seats_;
  std::jthread thread_;
};

std::map<std::string, double> AudienceReport::figures() const {
  return {{"viewer_visits", visits},
          {"viewer_gigabytes", static_cast<double>(bytes) / 1e9},
          {"viewer_seconds_watched", to_seconds(watched)},
          {"viewer_seconds_stalled", to_seconds(stalled)},
          {"viewer_stalls", stalls},
          {"viewer_gaps", gaps},
          {"viewer_failures", failures},
          {"viewer_slowest_start_s", to_seconds(slowest_start)},
          {"viewer_wrong", wrong}};
}

Audience::Audience(AudiencePlan plan) : plan_(std::move(plan)) {
  raise_open_file_limit();
  for (unsigned index = 0; index < plan_.threads; ++index) {
    stands_.push_back(std::make_unique<Stand>(plan_, index));
  }
}

Audience::~Audience() = default;

void Audience::stop() {
  for (const auto& stand : stands_) stand->request_stop();
}

AudienceReport Audience::finish(std::span<const Sighting> sent) {
  stop();
  AudienceReport total;
  Evidence evidence;
  for (const auto& stand : stands_) {
    const StandState& state = stand->join();
    total.visits += state.report.visits;
    total.bytes += state.report.bytes;
    total.watched += state.report.watched;
    total.stalled += state.report.stalled;
    total.stalls += state.report.stalls;
    total.gaps += state.report.gaps;
    total.failures += state.report.failures;
    total.slowest_start = std::max(total.slowest_start, state.report.slowest_start);
    evidence.merge(state.evidence);
  }
  evidence.judge(sent, total);
  return total;
}

}  // namespace lockstep::lab
