// One admitted node lies, and the honest ones must stay locked and aligned.

#include <gtest/gtest.h>

#include "core/clock/messages.h"
#include "core/clock/test_cluster.h"

namespace lockstep::test {
namespace {

enum class Lie : std::uint8_t { kNothingThere, kSlightlyMore, kFarLess, kNoise };

/// Changes the value with one number in a message. All elements of a list share their numbers.
class Forger {
 public:
  Forger(int target, Lie lie, Random& random) : target_(target), lie_(lie), random_(random) {}

  template <class T>
  void visit(T& value) {
    if constexpr (HasFields<T>) {
      std::apply([this](auto&... fields) { (visit(fields), ...); }, T::fields(value));
    } else if (next_++ == target_) {
      change(value);
    }
  }
  template <class T>
  void visit(std::optional<T>& value) {
    const int first = next_;
    T content = value.value_or(T{});
    visit(content);
    if (target_ >= first && target_ < next_) value = content;
  }
  template <class T>
  void visit(std::vector<T>& values) {
    const int first = next_;
    T spare{};
    visit(spare);
    for (T& value : values) {
      next_ = first;
      visit(value);
    }
  }
  [[nodiscard]] int count() const { return next_; }

 private:
  [[nodiscard]] double amount() const {
    if (lie_ == Lie::kNoise) return random_.between(-0.1, 0.1);
    return lie_ == Lie::kSlightlyMore ? 0.01 : -5;
  }
  template <class T>
  void change(T& value) const {
    if (lie_ == Lie::kNothingThere) {
      value = T{};
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = lie_ == Lie::kSlightlyMore ? "region-1" : fmt::format("{}", random_.below(4));
    } else if constexpr (std::is_same_v<T, Duration> || std::is_same_v<T, LocalTime>) {
      value += from_seconds(amount());
    } else if constexpr (std::is_floating_point_v<T>) {
      // Rates are only plausible when they are far smaller than delays.
      value += static_cast<T>(amount() / (lie_ == Lie::kFarLess ? 5000 : 1));
    } else if constexpr (std::is_same_v<T, bool>) {
      value = lie_ != Lie::kNoise || random_.below(2) == 0;
    } else if constexpr (sizeof(T) == 1) {
      value = static_cast<T>(lie_ == Lie::kNoise ? random_.next() : 1 + static_cast<int>(lie_) % 2);
    } else {
      value = static_cast<T>(static_cast<std::int64_t>(value) + from_seconds(amount()).count());
    }
  }

  int next_ = 0;
  int target_;
  Lie lie_;
  Random& random_;
};

template <class Message>
void rewrite(ClockMessage type, Bytes& bytes, const std::function<void(Message&)>& change) {
  if (bytes[0] != static_cast<std::uint8_t>(type)) return;
  Message message = decode_body<Message>(ByteView(bytes).subspan(1)).value_or(Message{});
  change(message);
  bytes = encode_message(type, message);
}

class DishonestClock : public testing::Test {
 protected:
  void start(const Layout& layout, const std::string& name) {
    cluster = std::make_unique<ClockCluster>(layout);
    cluster->run(20s);
    ASSERT_TRUE(cluster->all_locked());
    liar = &cluster->host(name);
    liar->honest = false;
  }
  void forge(const std::function<void(ClockReport&)>& change) {
    liar->tamper_report = [change](Bytes& bytes) { rewrite(ClockMessage::kReport, bytes, change); };
  }
  void forge(const std::function<void(ClockProbe&)>& change) {
    liar->tamper_probe = [change](Bytes& bytes) { rewrite(ClockMessage::kProbe, bytes, change); };
  }
  void expect_undisturbed() {
    for (const auto& [name, host] : cluster->hosts) {
      if (!host->honest) continue;
      EXPECT_TRUE(host->locked()) << name;
      EXPECT_EQ(host->count_events("clock_step") + host->count_events("clock_unlocked"), 0) << name;
    }
  }

  template <class Message>
  void forge_every_field(const std::string& name) {
    start({.edges_per_region = 3, .unevenness = 0}, name);
    Random& random = cluster->network.random;
    Forger counter(-1, Lie::kNoise, random);
    Message blank;
    counter.visit(blank);
    for (int field = 0; field < counter.count(); ++field) {
      for (const Lie lie : {Lie::kNothingThere, Lie::kSlightlyMore, Lie::kFarLess, Lie::kNoise}) {
        forge([&](Message& message) { Forger(field, lie, random).visit(message); });
        EXPECT_LT(cluster->run(6s), 3) << name << " " << field << " " << static_cast<int>(lie);
      }
    }
    expect_undisturbed();
  }

  std::unique_ptr<ClockCluster> cluster;
  ClockHost* liar = nullptr;
};

TEST_F(DishonestClock, NoFieldOfAReportHarmsOthers) {
  forge_every_field<ClockReport>("edge-2-1");
  forge_every_field<ClockReport>("relay-2");
}

TEST_F(DishonestClock, NoFieldOfAProbeHarmsOthers) {
  forge_every_field<ClockProbe>("edge-2-1");
  forge_every_field<ClockProbe>("relay-2");
}

TEST_F(DishonestClock, AClaimedCorrectionOrDateDoesNotMoveAnotherRegionsOnlyEdge) {
  start({.edges_per_region = 1, .unevenness = 0}, "edge-0-0");
  for (const Duration by : {20ms, 5000ms}) {
    forge([by](ClockReport& report) {
      report.region = "region-1";
      report.region_correction = by;
      report.date = {.date = {report.mapping.at, by}};
    });
    EXPECT_LT(cluster->run(20s), 1.5);
    cluster->kill("edge-1-0");
    cluster->start("edge-1-0");
    EXPECT_LT(cluster->run(20s), 1.5);
  }
  expect_undisturbed();
}

TEST_F(DishonestClock, ASecondTrustedClockCannotMoveARegionThatHasOne) {
  start({.shared_unevenness = 0.2, .trusted_clocks = true}, "edge-2-1");
  for (const Duration by : {-15ms, 15ms}) {
    forge([&](ClockReport& report) {
      const Duration date = kTestDate.time_since_epoch() + (cluster->network.now - liar->local());
      report.region = "region-1";
      report.date = {.date = {liar->local(), date + by}};
      for (LinkReport& link : report.links) link.bound = 0;
    });
    EXPECT_LT(cluster->run(20s), 4) << to_ms(by);
  }
  expect_undisturbed();
}

TEST_F(DishonestClock, ADateIsNotBelievedBecauseItsHostClaimsToBeFarAway) {
  start({.unevenness = 0, .trusted_clocks = true}, "edge-2-1");
  cluster->kill("edge-1-0");
  forge([&](ClockReport& report) {
    const Duration date = kTestDate.time_since_epoch() + (cluster->network.now - liar->local());
    report.region = "region-1";
    report.date = {.date = {liar->local(), date + 200ms}};
    for (LinkReport& link : report.links) link.bound = 5;
  });
  EXPECT_LT(cluster->run(20s), 1.5);
  expect_undisturbed();
}

TEST_F(DishonestClock, AnEdgeThatLiesInItsReportsMovesNobodyFar) {
  start({.unevenness = 0}, "edge-2-1");
  forge([](ClockReport& report) {
    for (LinkReport& link : report.links) {
      link.offset += link.round_trip > 0.08 ? 8ms : 0ms;
      link.round_trip = link.offset_noise = link.bound = 0;
    }
  });
  liar->honest = true;  // Its own clock is held to the limit too.
  EXPECT_LT(cluster->run(30s), 3);
}

TEST(ClockReport, TheLargestIsRoutedWithItsFirstLinks) {
  ClockReport report{.timeline = TimelineId{1},
                     .era = Era{1},
                     .region = std::string(kMaxNameBytes, 'r'),
                     .region_correction = -1s,
                     .date = DateReport{}};
  for (std::uint64_t peer = 1; peer <= ClockReport::kMostLinks; ++peer) {
    report.links.push_back({NodeId{peer}, Era{1}, -9000h, 1, 1, 1, 1, 200, 1, true});
  }
  const Bytes message = routed_message_of(report);
  EXPECT_LE(message.size(), kRoutedMessageBytes);
  const auto links = decode_body<ClockReport>(ByteView(message).subspan(1)).value().links;
  ASSERT_GE(links.size(), 13);
  EXPECT_EQ(links.back().peer, NodeId{links.size()});
}

TEST_F(DishonestClock, DamagedReportsAreHarmless) {
  start({}, "edge-2-1");
  Random& random = cluster->network.random;
  liar->tamper_report = [&](Bytes& message) {
    for (int flip = 0; flip < 4; ++flip) {
      message[random.below(message.size())] = static_cast<std::uint8_t>(random.next());
    }
  };
  EXPECT_LT(cluster->run(60s), 4);
  expect_undisturbed();
}

TEST_F(DishonestClock, PerfectLinksThatSlowlyPartCannotDragTwoRegionsApart) {
  for (const std::string region : {"region-0", "region-1", "nowhere"}) {
    start({.edges_per_region = 4, .unevenness = 0}, "edge-1-0");
    const LocalTime began = cluster->network.now;
    forge([&](ClockReport& report) {
      report.region = region;
      for (LinkReport& link : report.links) {
        link.round_trip = link.offset_noise = link.rate_noise = link.bound = 0;
        const bool far = std::ranges::any_of(cluster->sites, [&](const auto& entry) {
          return entry.second.id() == link.peer && entry.second.region == 2;
        });
        link.offset += far ? (cluster->network.now - began) / 2000 : 0ns;
      }
    });
    EXPECT_LT(cluster->run(80s), 3.5) << region;
    expect_undisturbed();
  }
}

}  // namespace
}  // namespace lockstep::test
