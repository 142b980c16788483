#include "os/tunnel/fallback.h"

#include <gtest/gtest.h>

#include "os/tunnel/settings.h"

namespace lockstep {
namespace {

/// An edge that sends every 10 ms to a server that answers at once, by whichever way is open.
struct Network {
  /// Returns how many datagrams got through.
  int run(Duration length, bool passes_udp, bool passes_tcp) {
    int answered = 0;
    for (const LocalTime end = now + length; now < end; now += 10ms) {
      const bool by_tunnel = fallback.goes_by_tunnel(now);
      if (by_tunnel ? !passes_tcp : !passes_udp) continue;
      ++answered;
      by_tunnel ? fallback.note_heard_by_tunnel(now) : fallback.note_heard_by_udp(now);
    }
    return answered;
  }

  TcpFallback fallback;
  LocalTime now{};
};

TEST(TcpFallback, RidesOutADropoutOnUdp) {
  Network network;
  network.run(1s, true, true);
  network.run(1900ms, false, true);
  EXPECT_FALSE(network.fallback.is_in_use());
}

TEST(TcpFallback, StaysOnTcpWhileUdpKeepsFailing) {
  Network network;
  int answered = 0;
  for (int cycle = 0; cycle < 100; ++cycle)
    answered += network.run(10s, false, true) + network.run(10s, true, true);
  EXPECT_GT(answered, 198'000);
}

TEST(TcpFallback, AfterRandomChangesItFindsAWayAndComesBackToUdp) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    Random random(seed);
    Network network;
    for (int change = 0; change < 20; ++change) {
      const bool udp = random.chance(0.5);
      const bool tcp = random.chance(0.5);
      const Duration length = from_ms(random.between(0, 8000));
      network.run(length, udp, tcp);
      if (length > 4500ms && (udp || tcp)) {
        EXPECT_GE(network.run(1s, udp, tcp), 97) << seed;
      }
    }
    network.run(11min, true, true);
    EXPECT_FALSE(network.fallback.is_in_use()) << seed;
  }
}

TEST(TunnelSettings, ReadOnlyWhatIsWhole) {
  EXPECT_EQ(TunnelTarget::parse("[2001:db8::1]:7000/443"),
            (TunnelTarget{{"2001:db8::1", 7000}, 443}));
  for (const char* text : {"relay:7000", "relay/443", ":7000/443", "relay:7000/0", "relay:7000/x"})
    EXPECT_FALSE(TunnelTarget::parse(text)) << text;
  EXPECT_EQ(HttpProxy::parse("http://ann:p@ss@proxy:3128/"),
            (HttpProxy{{"proxy", 3128}, "ann:p@ss"}));
  for (const char* text : {"proxy:3128", "https://proxy:3128", "http://proxy", "http://:3128"})
    EXPECT_FALSE(HttpProxy::parse(text)) << text;
}

}  // namespace
}  // namespace lockstep
