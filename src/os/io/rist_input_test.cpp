// RIST from librist's own sender, over a path that loses packets both ways.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "os/io/test_lossy_path.h"

namespace lockstep::io {
namespace {

struct Pairing {
  std::string name;
  bool we_listen = true;
  std::string our_options;
  std::string their_options;

  friend void PrintTo(const Pairing& pairing, std::ostream* out) { *out << pairing.name; }
};

class FromRistsender : public testing::TestWithParam<Pairing> {};

INSTANTIATE_TEST_SUITE_P(Peers, FromRistsender,
                         testing::Values(Pairing{"WeListen"}, Pairing{"WeCall", false},
                                         Pairing{"Secret", true, "secret=horse", "-s horse -e 256"},
                                         Pairing{"Simple", true, "profile=simple", "-p 0"}),
                         [](const auto& pairing) { return pairing.param.name; });

TEST_P(FromRistsender, EveryBytePassesUnderLoss) {
  const Pairing& pairing = GetParam();
  const std::uint16_t far = free_pair();
  const std::uint16_t near = free_pair();
  LossyPath path(near, far);
  const LossyPath reports(near + 1, far + 1);
  const auto url = [&](bool listens) {
    return listens ? fmt::format("rist://@127.0.0.1:{}", far)
                   : fmt::format("rist://127.0.0.1:{}", near);
  };
  TestInput input(url(pairing.we_listen) + "?" + pairing.our_options);
  const std::string udp = "127.0.0.1:" + free_port();
  const Command sender(fmt::format("exec ristsender -v -1 -S 0 {} -i udp://{} -o {} 2> /dev/null",
                                   pairing.their_options, udp, url(!pairing.we_listen)));
  TestOutputs encoder({"udp://" + udp});
  ts::TestStream stream({.picture_bytes = 4000, .keyframe_bytes = 8000});
  const auto play_until = [&](const std::function<bool()>& done, std::vector<Bytes>& sent) {
    return input.run_until([&] {
      encoder.play({sent.emplace_back(stream.next_frame())}, 15ms);
      return done();
    });
  };
  std::vector<Bytes> before;
  ASSERT_TRUE(play_until([&] { return input.cuts.size() > 1; }, before));
  path.start_losing();
  std::vector<Bytes> sent;
  ASSERT_TRUE(play_until([&] { return path.lost() >= 20; }, sent));
  // A loss shows only when something follows it.
  ASSERT_TRUE(
      play_until([&] { return std::ranges::count(input.bytes(), sent.back()) > 0; }, before));
  const std::vector<Bytes> got = input.bytes();
  EXPECT_FALSE(std::ranges::search(got, sent).empty());
  EXPECT_THAT(input.having(&FrameTraits::damaged), testing::Each(0));
}

TEST(RistInput, NamesASenderWithAnotherSecretOrNoneAndTakesNothingFromIt) {
  for (const std::string options : {"-s wrong -e 128", ""}) {
    const std::string place = "127.0.0.1:" + free_port();
    TestInput input("rist://@" + place + "?secret=horse&buffer=50");
    const std::string udp = "udp://127.0.0.1:" + free_port();
    const Command sender(fmt::format(
        "exec ristsender -v -1 -f 1 {} -i {} -o rist://{} 2> /dev/null", options, udp, place));
    TestOutputs encoder({udp});
    ts::TestStream stream;
    EXPECT_TRUE(input.run_until([&] {
      encoder.play({stream.next_frame()}, 15ms);
      return input.events.count("secret") > 0 && stream.time() > 500ms;
    })) << options;
    EXPECT_THAT(input.cuts, testing::IsEmpty());
    EXPECT_EQ(input.events.count("horse"), 0);
  }
}

TEST(RistInput, WaitsForItsPort) {
  auto squatter = std::make_unique<TestSocket>();
  TestInput input("rist://@" + squatter->address());
  ASSERT_TRUE(input.logs("cannot listen on"));
  squatter.reset();
  EXPECT_TRUE(input.logs("listening on"));
}

}  // namespace
}  // namespace lockstep::io
