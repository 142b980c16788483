#include "core/feed/packing.h"

#include <gmock/gmock.h>

#include <map>

#include "core/base/random.h"

namespace lockstep {
namespace {

constexpr size_t kBodyBytes = 1159;
using Symbols = std::map<std::uint32_t, Bytes>;

std::vector<Bytes> pack(const Symbols& symbols) {
  std::vector<Bytes> bodies;
  Packer packer(kBodyBytes, [&](ByteView body) { bodies.emplace_back(body.begin(), body.end()); });
  for (const auto& [seq, symbol] : symbols) packer.add(seq, symbol);
  packer.finish();
  return bodies;
}

/// An empty body stands for a lost packet.
Symbols unpack(const std::vector<Bytes>& bodies) {
  Symbols symbols;
  Unpacker unpacker;
  std::uint32_t link_number = UINT32_MAX - 1;
  for (const Bytes& body : bodies) {
    ++link_number;
    if (body.empty()) continue;
    unpacker.read(link_number, body, [&](Low24 seq, ByteView symbol) {
      symbols[seq.nearest_to(0)].assign(symbol.begin(), symbol.end());
    });
  }
  return symbols;
}

TEST(Packing, SymbolsOfAnySizeComeBackFromBodiesThatAreFullButForTheLast) {
  for (size_t size = 1; size < kBodyBytes; ++size) {
    const Symbols symbols{{7, Bytes(size, 1)}, {20, Bytes(kBodyBytes - 1, 2)}, {31, Bytes(11, 3)}};
    const std::vector<Bytes> bodies = pack(symbols);
    ASSERT_EQ(unpack(bodies), symbols);
    for (size_t at = 0; at + 1 < bodies.size(); ++at) ASSERT_EQ(bodies[at].size(), kBodyBytes);
  }
}

TEST(Packing, ALostPacketCostsOnlyTheSymbolsThatItHeldAPieceOf) {
  Symbols symbols;
  for (std::uint32_t seq = 1; seq <= 5; ++seq) symbols[seq] = Bytes(700, seq);
  std::vector<Bytes> bodies = pack(symbols);
  bodies.at(1).clear();
  EXPECT_EQ(unpack(bodies), (Symbols{{1, symbols[1]}, {5, symbols[5]}}));
}

TEST(Packing, PiecesOfTwoSendingsAreNeverJoined) {
  const std::vector<Bytes> first = pack({{1, Bytes(700, 1)}, {2, Bytes(900, 2)}});
  const std::vector<Bytes> again = pack({{0, Bytes(300, 0)}, {2, Bytes(900, 2)}});
  EXPECT_FALSE(unpack({first[0], {}, {}, again[1]}).contains(2));
}

TEST(Packing, JunkYieldsNoSymbolLargerThanAPacket) {
  Random random(1);
  Unpacker unpacker;
  for (std::uint32_t link_number = 0; link_number < 20'000; ++link_number) {
    Bytes body =
        encode(static_cast<std::uint16_t>(random.below(4) << 14U | random.below(1200)), 0U);
    body.resize(random.below(kBodyBytes));
    unpacker.read(link_number, body, [](Low24 /*seq*/, ByteView symbol) {
      EXPECT_LE(symbol.size(), kMaxPacketBytes);
    });
  }
}

}  // namespace
}  // namespace lockstep
