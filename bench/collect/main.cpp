// collect-bench [SITES [FEEDS [SECONDS]]]
//
// What collecting costs the feed's thread of a leading source that has a standby. The source's
// telemetry, its collector thread and the seals of routed messages are the program's. The sites and
// the standby run between the source's turns, and are not timed; nor are sockets and links, so the
// messages that they would carry are counted.

#include <fmt/core.h>
#include <unistd.h>

#include <deque>

#include "app/status/collector_thread.h"
#include "core/base/codec.h"
#include "core/telemetry/telemetry.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kTurn = 10ms;
constexpr int kTurnsInATick = 10;
constexpr Duration kWarmUp = 15s;
constexpr Duration kDateOffset = 1'800'000'000s;

Duration cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return from_timespec(time);
}

struct Letter {
  Sender sender;
  NodeId to{};
  RouteSeal seal;
  Bytes message;
};

/// One feed's messages on their way.
struct Post {
  Certificate leader;
  std::vector<Letter> up;
  std::vector<Letter> down;
  /// The leader's.
  std::unordered_map<NodeId, RouteSealer> sealers;
};

class Member : public Router {
 public:
  Member(Post& post, const Credentials& key, Telemetry::HandOver hand_over, std::uint64_t seed)
      : status{.feed = "cup",
               .name = key.certificate.name,
               .region = "europe",
               .role = key.certificate.role,
               .state = NodeState::kLive,
               .date_offset = kDateOffset,
               .timeline = TimelineId{1},
               .latency = 1200ms,
               .parent = PathStatus{"europe-relay-10"},
               .backup = PathStatus{"europe-relay-11"}},
        telemetry(*this, std::bind_front(&Member::read, this), seed, std::move(hand_over)),
        post_(post),
        sealer_(key, post.leader) {
    status.suppliers.assign(3, {*status.parent, "default"});
  }

  void send_to_source(LocalTime now, ByteView message) override {
    post_.up.push_back(
        {{node_id(status.name), status.role},
         {},
         sealer_.seal(Direction::kToSource, FeedTime{now.time_since_epoch()}, message),
         {message.begin(), message.end()}});
  }
  void send_from_source(LocalTime now, NodeId to, ByteView message) override {
    const FeedTime time{now.time_since_epoch()};
    post_.down.push_back({{},
                          to,
                          post_.sealers.at(to).seal(Direction::kFromSource, time, message),
                          {message.begin(), message.end()}});
  }
  [[nodiscard]] std::optional<NodeId> parent() const override { return std::nullopt; }
  [[nodiscard]] const Certificate* leader() const override { return &post_.leader; }
  [[nodiscard]] const std::vector<Server>& servers() const override { return servers_; }

  NodeStatus status;
  Telemetry telemetry;

 private:
  NodeStatus read(LocalTime now) {
    status.date = UtcTime{now.time_since_epoch() + kDateOffset};
    if (status.role == Role::kSource) status.input = {.receiving = true, .frames = ++frames_};
    return status;
  }

  Post& post_;
  RouteSealer sealer_;
  std::vector<Server> servers_;
  std::uint64_t frames_ = 0;
};

/// The leader is the first member, and the standby the second.
struct BenchFeed {
  Post post;
  CollectorThread::Desk desk{};
  Collector standby{2};
  std::deque<Member> members;
  std::unordered_map<NodeId, Member*> by_id;
};

void open_feed(BenchFeed& feed, const std::vector<Credentials>& keys, CollectorThread& thread) {
  feed.post.leader = keys[0].certificate;
  feed.desk = thread.open();
  const std::array<Telemetry::HandOver, 3> hand_overs{
      [&](Inbox inbox) { thread.collect(feed.desk, std::move(inbox)); },
      [&](Inbox inbox) {
        const LocalTime now = inbox.viewpoint.now;
        for (Errand& errand : feed.standby.collect(std::move(inbox)).errands) {
          feed.members[1].telemetry.run(now, std::move(errand));
        }
      },
      [](const Inbox&) {}};
  for (size_t index = 0; index < keys.size(); ++index) {
    const Certificate& node = keys[index].certificate;
    feed.by_id[node.id()] =
        &feed.members.emplace_back(feed.post, keys[index], hand_overs[std::min<size_t>(index, 2)],
                                   static_cast<std::uint64_t>(feed.desk) * keys.size() + index);
    feed.post.sealers.try_emplace(node.id(), keys[0], node);
  }
}

void run_others(BenchFeed& feed, LocalTime now, size_t turn) {
  for (const Letter& letter : std::exchange(feed.post.down, {})) {
    feed.by_id.at(letter.to)->telemetry.handle_from_source(now, letter.message);
  }
  const Duration capture = now.time_since_epoch() - 1200ms;
  for (size_t index = 1 + turn % kTurnsInATick; index < feed.members.size();
       index += kTurnsInATick) {
    Telemetry& telemetry = feed.members[index].telemetry;
    if (index > 1) {
      telemetry.observe_frame({.epoch = 1,
                               .number = turn / kTurnsInATick,
                               .capture = FeedTime{capture},
                               .capture_utc = UtcTime{capture + kDateOffset},
                               .traits = {.span = kTurn * kTurnsInATick}});
    }
    // Sites start over two seconds, so that they do not all report together.
    if (turn >= index % 200) telemetry.tick(now);
  }
}

/// At worst all feeds tick in the same turn.
void run_source(std::deque<BenchFeed>& feeds, CollectorThread& thread, LocalTime now, bool ticks) {
  std::vector<std::pair<CollectorThread::Desk, Snapshot>> snapshots;
  for (BenchFeed& feed : feeds) {
    Telemetry& leader = feed.members[0].telemetry;
    for (const Letter& letter : feed.post.up) {
      if (feed.post.sealers.at(letter.sender.id)
              .accept(Direction::kToSource, FeedTime{now.time_since_epoch()}, letter.seal,
                      letter.message)) {
        leader.handle_from_node(now, letter.sender, letter.message);
      }
    }
    feed.post.up.clear();
    if (!ticks) continue;
    leader.tick(now);
    snapshots.emplace_back(feed.desk, Snapshot{.taken_at = now, .own = leader.status()});
  }
  if (ticks) thread.publish(std::move(snapshots));
  thread.exchange([&](CollectorThread::Desk desk, Errand errand) {
    std::ranges::find(feeds, desk, &BenchFeed::desk)
        ->members[0]
        .telemetry.run(now, std::move(errand));
  });
}

void run(size_t sites, size_t feed_count, Duration length) {
  const Authority authority{"cup", digest_of(bytes_of("authority"))};
  std::vector<Credentials> keys;
  for (size_t index = 0; index < sites + 2; ++index) {
    const std::string name = fmt::format("europe-{}-{}", index < 2 ? "source" : "edge", index);
    keys.push_back(authority.admit(name, index < 2 ? Role::kSource : Role::kEdge,
                                   digest_of(bytes_of(name)), {}, UtcTime{kDateOffset}));
  }
  const auto folder = std::filesystem::temp_directory_path() / fmt::format("collect-{}", getpid());
  std::optional<CollectorThread> thread(std::in_place, folder, keys[0]);
  std::deque<BenchFeed> feeds(feed_count);
  for (BenchFeed& feed : feeds) open_feed(feed, keys, *thread);

  std::vector<Duration> turns;
  size_t received = 0;
  size_t sent = 0;
  const auto other_threads = [] {
    return cpu_time(CLOCK_PROCESS_CPUTIME_ID) - cpu_time(CLOCK_THREAD_CPUTIME_ID);
  };
  const LocalTime start = local_now();
  for (size_t turn = 0; kTurn * static_cast<int>(turn) < length; ++turn) {
    const LocalTime now = start + kTurn * static_cast<int>(turn);
    std::this_thread::sleep_for(now - local_now());
    for (BenchFeed& feed : feeds) run_others(feed, now, turn);
    if (now < start + kWarmUp) received = sent = 0;
    for (const BenchFeed& feed : feeds) received += feed.post.up.size();
    // The loop takes a turn each millisecond while errands are left.
    for (int part = 0; part < kTurn / 1ms && (part == 0 || thread->has_errands()); ++part) {
      const Duration before = cpu_time(CLOCK_THREAD_CPUTIME_ID);
      run_source(feeds, *thread, now, part == 0 && turn % kTurnsInATick == 0);
      if (now >= start + kWarmUp) turns.push_back(cpu_time(CLOCK_THREAD_CPUTIME_ID) - before);
    }
    for (const BenchFeed& feed : feeds) sent += feed.post.down.size();
  }
  std::ranges::sort(turns);
  Duration total{};
  for (const Duration turn : turns) total += turn;
  const auto playing =
      std::ranges::count_if(thread->latest().back()->cluster.sites,
                            [](auto& site) { return site.tally.frames_played > 0; });
  fmt::print("{} sites, {} feeds; {} sites of the last feed have frames on record\n", sites,
             feed_count, playing);
  fmt::print(
      "the feed's thread: {:.2f}%, in turns of {:.2f} ms at the 99th centile and {:.2f} at most\n",
      100 * to_seconds(total) / to_seconds(length - kWarmUp), to_ms(turns[turns.size() * 99 / 100]),
      to_ms(turns.back()));
  fmt::print("the collector and the writer: {:.1f}% of a core\n",
             100 * to_seconds(other_threads()) / to_seconds(length));
  fmt::print("messages a second: {:.0f} in, {:.0f} out\n",
             static_cast<double>(received) / to_seconds(length - kWarmUp),
             static_cast<double>(sent) / to_seconds(length - kWarmUp));
  thread.reset();
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace lockstep

int main(int count, char** words) {
  const auto number = [&](int index, int usual) {
    return index < count ? std::stoi(words[index]) : usual;
  };
  lockstep::run(number(1, 1000), number(2, 12), std::chrono::seconds(std::max(number(3, 55), 30)));
}
