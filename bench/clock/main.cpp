// What the clock costs the leading source and a relay: `build/clock-cost [EDGES]`.
// The cluster runs in virtual time, and the two nodes' calls are timed, link encryption included.

#include <fmt/format.h>

#include <ctime>

#include "core/clock/test_cluster.h"

namespace lockstep::test {
namespace {

Duration cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

class TimedHost : public ClockHost {
 public:
  using ClockHost::ClockHost;

  void receive(LocalTime now, LineIndex line, const Address& from, MutableBytes datagram) override {
    const Duration began = cpu_time();
    ClockHost::receive(now, line, from, datagram);
    calls_.push_back(cpu_time() - began);
  }
  LocalTime advance(LocalTime now) override {
    const Duration began = cpu_time();
    const LocalTime next = ClockHost::advance(now);
    calls_.push_back(cpu_time() - began);
    return next;
  }

  void print_and_reset(Duration span) {
    std::ranges::sort(calls_);
    Duration total{};
    for (const Duration call : calls_) total += call;
    const std::uint64_t bytes = status().traffic_bytes;
    fmt::print(
        "  {:8} {:5.2f}% of a core; calls: p99.9 {:.2f} ms, longest {:.2f} ms; {:.2f} Mbps\n",
        site.credentials.certificate.name, 100 * to_seconds(total) / to_seconds(span),
        to_ms(calls_[calls_.size() * 999 / 1000]), to_ms(calls_.back()),
        8e-6 * static_cast<double>(bytes - earlier_bytes_) / to_seconds(span));
    calls_.clear();
    earlier_bytes_ = bytes;
  }

 private:
  std::vector<Duration> calls_;
  std::uint64_t earlier_bytes_ = 0;
};

TimedHost& time_host(ClockCluster& cluster, const std::string& name) {
  cluster.kill(name);
  auto host = std::make_unique<TimedHost>(cluster, cluster.sites.at(name));
  TimedHost& timed = *host;
  cluster.hosts[name] = std::move(host);
  return timed;
}

void measure(size_t edges) {
  ClockCluster cluster({.regions = 5, .edges_per_region = edges / 5});
  TimedHost& source = time_host(cluster, "source");
  TimedHost& relay = time_host(cluster, "relay-2");
  source.clock.found(source.local(), ClockCluster::kTimeline, FeedTime{});
  cluster.lead("source");
  for (const auto* phase : {"first 10 s", "next 10 s", "next 10 s"}) {
    const double skew = cluster.run(10s);
    fmt::print("{}: skew at most {:.2f} ms, {}\n", phase, skew,
               cluster.all_locked() ? "all locked" : "NOT all locked");
    source.print_and_reset(10s);
    relay.print_and_reset(10s);
  }
}

}  // namespace
}  // namespace lockstep::test

int main(int count, char** arguments) {
  lockstep::test::measure(count > 1 ? std::strtoul(arguments[1], nullptr, 10) : 1000);
}
