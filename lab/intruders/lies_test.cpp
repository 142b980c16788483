// One admitted node gets fields of its messages wrong, and honest nodes must lose no frame and no
// millisecond. Here each lie is brief; tests/fuzz/tell_lies gives each one its full time.

#include <gmock/gmock.h>

#include <ranges>

#include "core/tree/messages.h"
#include "lab/intruders/liar.h"

namespace lockstep::test {
namespace {

class EveryLie : public testing::TestWithParam<Place> {};

INSTANTIATE_TEST_SUITE_P(Places, EveryLie,
                         testing::Values(Place::kEdge, Place::kMain, Place::kFirstBackup,
                                         Place::kOnlyMeasured),
                         [](const auto& test) {
                           return kPlaceNames.at(static_cast<size_t>(test.param));
                         });

TEST_P(EveryLie, CostsHonestNodesNothing) {
  LiarsCluster world(GetParam());
  // Lies about the feed go last, since they get the liar left.
  for (const Lie& lie : every_lie() | std::views::reverse) world.liar->tell_for(12ms, {lie});
  world.settle();
  EXPECT_EQ(world.harm(), "") << world.logs();
}

/// Tells the lies with these names together, for long enough to do their worst.
void expect_harmless(Place place, const std::vector<std::string>& names, Habit habit,
                     Duration span = 3s) {
  std::vector<Lie> lies;
  std::ranges::copy_if(every_lie(), std::back_inserter(lies),
                       [&](const Lie& lie) { return std::ranges::count(names, lie.name()) > 0; });
  ASSERT_EQ(lies.size(), names.size());
  LiarsCluster world(place);
  world.liar->tell_for(span, lies, habit);
  world.settle();
  EXPECT_EQ(world.harm(), "") << names[0] << '\n' << world.logs();
}

TEST(Lies, OneStraySequenceNumber) {
  expect_harmless(Place::kMain, {"data.0.3=far-ahead"}, Habit::kOnce, 8s);
}

TEST(Lies, GenuineFramesInTheWrongPlaces) {
  expect_harmless(Place::kMain, {"data.0.3=one-more"}, Habit::kAlways);
  expect_harmless(Place::kMain, {"data.0.3=far-ahead"}, Habit::kAlways);
}

TEST(Lies, HeadersThatClaimALatencyOfZero) {
  expect_harmless(Place::kMain, {"data.4=zero"}, Habit::kAlways);
}

TEST(Lies, ACorrectionForAnotherRegion) {
  expect_harmless(Place::kEdge, {"clock-report.0.2=least", "clock-report.0.5.in=far-ahead"},
                  Habit::kAlways, 10s);
}

TEST(Lies, SolutionsSpoiledOnTheWayLeaveEdgesToTheirOscillators) {
  expect_harmless(Place::kMain, {"down.0.1.0=one-more"}, Habit::kAlways, 30s);
}

TEST(Lies, EverySymbolUnderOneNumber) {
  expect_harmless(Place::kMain, {"data.0.3=zero"}, Habit::kAlways);
  expect_harmless(Place::kSuccessor, {"data.0.3=most"}, Habit::kAlways);
}

void overstate_need(Bytes& message, Millis16 need) {
  const ByteView body = ByteView(message).subspan(1);
  if (static_cast<TreeMessage>(message[0]) == TreeMessage::kProbe) {
    auto probe = decode_body<Probe>(body).value();
    probe.use = Use::kFirstBackup;
    probe.last_lead = need;
    message = encode_message(TreeMessage::kProbe, probe);
  } else if (static_cast<FeedMessage>(message[0]) == FeedMessage::kOrder) {
    auto order = decode_body<Order>(body).value();
    order.terms.last_lead = need;
    order.terms.reserve_lead = Millis16{1150};
    order.terms.reserve_is_firm = true;
    message = encode_message(FeedMessage::kOrder, order);
  }
}

TEST(Lies, AnOverstatedNeedCostsTheSourceLittle) {
  LiarsCluster world(Place::kEdge);
  Cluster& cluster = world.cluster;
  cluster.tamper = [distances = cluster.tamper, &cluster](Datagram& datagram) {
    if (datagram.from == cluster.source.address || datagram.to == cluster.source.address) {
      datagram.delay = 40ms;
    }
    return distances(datagram);
  };
  cluster.network.run_for(5s);
  const auto sent_by_source = [&](const std::function<void()>& run) {
    const std::uint64_t before = cluster.source.status().traffic.bytes_sent;
    run();
    return static_cast<double>(cluster.source.status().traffic.bytes_sent - before);
  };
  const double usual = sent_by_source([&] { cluster.network.run_for(3s); });
  for (const std::uint16_t need : {450, 800, 1100}) {
    for (Tap& tap : cluster.taps) {
      tap.as_upper.rewrite = [need](Bytes& message) { overstate_need(message, Millis16{need}); };
    }
    cluster.network.run_for(1s);
    EXPECT_LT(sent_by_source([&] { cluster.network.run_for(3s); }) / usual, 1.25) << need;
  }
  EXPECT_EQ(world.harm(), "");
}

}  // namespace
}  // namespace lockstep::test
