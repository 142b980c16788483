// plan-bench [SITES [RELAYS]]
//
// How long a change takes to be in force at every host of a large set, and for how long it holds up
// a server's thread. The hosts have links and decisions, and no feed. The network is simulated:
// every path has a round trip of 200 ms and loses 5% each way. The CPU times are real, and what a
// server works out aside takes as long in the simulation.

#include <fmt/core.h>

#include "core/control/test_member.h"
#include "os/net/os_clock.h"

namespace lockstep::test {
namespace {

constexpr size_t kRelaysOfAnEdge = 6;
/// About that of a host with five feeds.
constexpr size_t kPartBytes = 900;

Duration cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return from_timespec(time);
}

class TimedServer final : public Member {
 public:
  TimedServer(TestNetwork& on, const std::string& name, Role role = Role::kRelay)
      : Member(on, name, role) {
    // The program stores on another thread, so advance() does it untimed.
    is_disk_full = true;
    control.work_aside([this](std::function<void()> work) { aside_ = std::move(work); });
  }

  void receive(LocalTime now, LineIndex line, const Address& from, MutableBytes datagram) override {
    const Duration before = cpu_time();
    Member::receive(now, line, from, datagram);
    note(now, cpu_time() - before);
  }
  LocalTime advance(LocalTime now) override {
    const Duration before = cpu_time();
    if (now >= aside_ends_at_) {
      aside_ends_at_ = kNever;
      control.finish_work(now);
    }
    const LocalTime next = Member::advance(now);
    note(now, cpu_time() - before);
    control.store_at_once(now, disk);
    if (aside_) {
      const Duration began = cpu_time();
      std::exchange(aside_, nullptr)();
      aside_ends_at_ = now + (cpu_time() - began);
    }
    return std::min(next, aside_ends_at_);
  }

  /// How far its thread would have been behind, if work took time here.
  Duration longest_wait{};

 private:
  void note(LocalTime now, Duration work) {
    free_at_ = std::max(free_at_, now) + work;
    longest_wait = std::max(longest_wait, free_at_ - now);
  }

  LocalTime free_at_ = kLongAgo;
  std::function<void()> aside_;
  LocalTime aside_ends_at_ = kNever;
};

class LargeSet {
 public:
  LargeSet(size_t sites, size_t relays) {
    network_.one_way = 100ms;
    network_.loss = 0.05;
    all_.push_back(&servers_.emplace_back(network_, "source", Role::kSource));
    for (size_t number = 0; number < relays; ++number) {
      Member& relay = servers_.emplace_back(network_, fmt::format("relay-{}", number));
      for (const Member* earlier : all_) relay.dialling.push_back(earlier->address);
      all_.push_back(&relay);
    }
    for (size_t number = 0; number < sites; ++number) {
      Member& edge = edges_.emplace_back(network_, fmt::format("site-{:05}", number), Role::kEdge);
      for (size_t other = 0; other < std::min(kRelaysOfAnEdge, relays); ++other)
        edge.dialling.push_back(servers_[1 + ((number + other) % relays)].address);
      all_.push_back(&edge);
    }
    network_.run_for(5s);
    put_into_force("the first decision", editing([](Rights& /*table*/) {}));
  }

  void plan_all() {
    const auto table = editing([this](Rights& rights) {
      rights.feeds = {"a", "b", "c", "d", "e", "cup"};
      rights.groups = {{"shops"}};
      for (const Member& edge : edges_) {
        rights.hosts.push_back({edge.name(), Role::kEdge, "region", edge.name()});
        rights.groups[0].members.push_back(edge.name());
      }
      for (const char* feed : {"a", "b", "c", "d", "e"}) rights.grant(feed, "shops", {});
    });
    put_into_force("a plan that changes every host", [&](const FactMap& facts) {
      Change change = table(facts);
      add_parts(change, all_.size());
      return change;
    });
  }

  void plan_some(size_t hosts) {
    put_into_force(fmt::format("a plan that changes {} hosts", hosts), [&](const FactMap& facts) {
      Change change = editing([](Rights& /*table*/) {})(facts);
      add_parts(change, hosts);
      return change;
    });
  }

  void grant() {
    put_into_force("a grant to every site",
                   editing([](Rights& rights) { rights.grant("cup", "shops", {}); }));
  }

 private:
  void add_parts(Change& change, size_t hosts) {
    version_ += 1s;
    for (const Member* host : std::span(all_).last(hosts)) {
      const auto pages = seal_part(Bytes(kPartBytes), host->links.credentials().certificate,
                                   seed_of(host->name()), test_authority(), version_);
      std::ranges::move(edits_for_part(host->name(), pages), std::back_inserter(change.edits));
    }
  }

  void put_into_force(const std::string& what, Command::Draft draft) {
    for (TimedServer& server : servers_) server.longest_wait = {};
    const LocalTime began = network_.now;
    // The command's own work falls into the turns of the server that it is given at.
    TimedServer& desk = servers_.front();
    const auto command = Command::give(began, desk.control, std::move(draft));
    network_.run_until([&] { return command->outcome.has_value(); }, 1min);
    if (!command->is_done()) throw std::runtime_error(what + " was not confirmed");
    const Duration confirmed = network_.now - began;
    const Position head = desk.control.log()->position();
    const auto has_it = [&](const Member* one) {
      return one->control.decisions()->position() >= head;
    };
    while (!std::ranges::all_of(all_, has_it)) {
      if (network_.now > began + 2min) throw std::runtime_error(what + " did not reach every host");
      network_.run_for(100ms);
    }
    const Duration in_force = network_.now - began;
    network_.run_for(2s);
    std::vector<Duration> waits;
    for (const TimedServer& relay : servers_ | std::views::drop(1))
      waits.push_back(relay.longest_wait);
    std::ranges::sort(waits);
    fmt::print(
        "{}: confirmed after {:.1f} s, in force everywhere after {:.1f} s; it holds up the median "
        "relay for {:.0f} ms, and the worst for {:.0f}\n",
        what, to_seconds(confirmed), to_seconds(in_force), to_ms(waits[waits.size() / 2]),
        to_ms(waits.back()));
    std::fflush(stdout);
  }

  TestNetwork network_;
  std::deque<TimedServer> servers_;
  std::deque<Member> edges_;
  std::vector<const Member*> all_;
  UtcTime version_ = kTestDate;
};

}  // namespace
}  // namespace lockstep::test

int main(int count, char** arguments) try {
  const size_t sites = count > 1 ? std::stoul(arguments[1]) : 10'000;
  const size_t relays = count > 2 ? std::stoul(arguments[2]) : 49;
  if (sites < 10 || relays == 0) throw std::runtime_error("it needs ten sites and a relay");
  lockstep::test::LargeSet set(sites, relays);
  set.plan_all();
  set.grant();
  set.plan_some(sites / 10);
} catch (const std::exception& error) {
  fmt::print(stderr, "plan-bench: {}\n", error.what());
  return 1;
}
