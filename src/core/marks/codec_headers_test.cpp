#include "core/marks/codec_headers.h"

#include <gtest/gtest.h>

#include "core/base/codec.h"
#include "core/base/random.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

constexpr ts::Stream kH264{.pid = 0x100, .type = 0x1b};
constexpr ts::Stream kHevc{.pid = 0x100, .type = 0x24};
const Bytes kPesHeader{0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5, 0x21, 0, 1, 0, 1};

/// A NAL unit for each of `heads`, each longer than a packet.
Bytes units(const Bytes& heads) {
  Bytes bytes;
  for (const std::uint8_t head : heads) {
    Writer(bytes).raw(Bytes{0, 0, 1});
    bytes.insert(bytes.end(), 200, head);
  }
  return bytes;
}

Bytes frame_of(const Bytes& heads) {
  Bytes pes = kPesHeader;
  Writer(pes).raw(units(heads));
  Bytes frame;
  for (size_t at = 0; at < pes.size(); at += 184) {
    Writer(frame).raw(Bytes{ts::kSyncByte, static_cast<std::uint8_t>(at == 0 ? 0x41 : 0x01), 0,
                            static_cast<std::uint8_t>(0x10 | ((at / 184) & 0x0fU))});
    Writer(frame).raw(ByteView(pes).subspan(at, std::min<size_t>(184, pes.size() - at)));
  }
  frame.resize((frame.size() + 187) / 188 * 188, 0xff);
  return frame;
}

TEST(CodecHeaders, GoBeforeAKeyframeThatLacksThemAndNoOtherFrame) {
  for (const auto& [video, sets, slice] :
       {std::tuple{kH264, Bytes{0x67, 0x68}, std::uint8_t{0x65}},
        std::tuple{kHevc, Bytes{0x40, 0x42, 0x44}, std::uint8_t{0x26}}}) {
    Bytes whole = sets;
    whole.push_back(slice);
    CodecHeaders headers;
    EXPECT_TRUE(headers.add(frame_of({slice}), true, video).empty());
    EXPECT_TRUE(headers.add(frame_of(whole), true, video).empty());
    EXPECT_TRUE(headers.add(frame_of({slice}), false, video).empty());

    Bytes pes;
    unsigned last_counter = 0;
    ts::for_each_packet(headers.add(frame_of({slice}), true, video), [&](const ts::Packet& packet) {
      EXPECT_EQ(packet.starts_unit(), pes.empty());
      Writer(pes).raw(packet.payload());
      last_counter = packet.counter();
    });
    Bytes expected = kPesHeader;
    for (const std::uint8_t head : sets) {
      expected.push_back(0);
      Writer(expected).raw(units({head}));
    }
    EXPECT_EQ(pes, expected);
    EXPECT_EQ(last_counter, 15);
  }
}

TEST(CodecHeaders, MayComeInPesPacketsOfTheirOwn) {
  ts::TestStream stream;
  CodecHeaders headers;
  for (const std::uint8_t head : {0x67, 0x68}) {
    EXPECT_TRUE(headers.add(stream.next_video_pes(units({head})), false, kH264).empty());
  }
  const std::string added = ts::picture_of(headers.add(frame_of({0x65}), true, kH264));
  for (const std::uint8_t head : {0x67, 0x68}) {
    EXPECT_NE(added.find(text_of(units({head}))), std::string::npos);
  }
}

TEST(CodecHeaders, AreForgottenWithTheirTrack) {
  CodecHeaders headers;
  headers.add(frame_of({0x67, 0x68, 0x65}), true, kH264);
  EXPECT_TRUE(headers.add(frame_of({0x26}), true, kHevc).empty());
}

TEST(CodecHeaders, AnyBytesGiveAFewWholePackets) {
  Random random(1);
  CodecHeaders headers;
  for (int i = 0; i < 5000; ++i) {
    Bytes frame = frame_of(random.chance(0.5) ? Bytes{0x67, 0x68, 0x65} : Bytes{0x65});
    for (int change = 0; change < 4; ++change) {
      frame.at(random.below(random.chance(0.5) ? 24 : frame.size())) = random.next();
    }
    const size_t size = headers.add(frame, true, kH264).size();
    ASSERT_TRUE(size % ts::kPacketBytes == 0 && size < 20'000);
  }
}

}  // namespace
}  // namespace lockstep
