#include "core/feed/parity.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <algorithm>

#include "core/base/random.h"

namespace lockstep {
namespace {

// ISA-L picks its routine by the processor, and each has its own least length and way with a tail.
TEST(Parity, AddsAMultipleAtAnyLengthAndAlignmentAndTouchesNothingElse) {
  Random random(1);
  for (size_t size = 0; size < 300; ++size) {
    Bytes symbol(size + 64);
    Bytes sum(size + 128);
    for (std::uint8_t& byte : symbol) byte = random.next();
    for (std::uint8_t& byte : sum) byte = random.next();
    const ByteView from = ByteView(symbol).subspan(random.below(64), size);
    const size_t to = random.below(64);
    const auto factor = static_cast<std::uint8_t>(random.next());

    Bytes expected = sum;
    for (size_t i = 0; i < size; ++i) expected[to + i] ^= gf_mul(factor, from[i]);
    add_multiple(MutableBytes(sum).subspan(to), factor, from);
    ASSERT_EQ(sum, expected) << size;
  }
}

TEST(Parity, AnyRowsOfTheLargestGroupReplaceAsManyMembers) {
  Random random(2);
  for (const size_t lost : {size_t{1}, size_t{40}, kMaxGroupMembers}) {
    std::vector<Bytes> members(kMaxGroupMembers, Bytes(70));
    for (Bytes& member : members) std::ranges::generate(member, [&] { return random.next(); });
    ParityDecoder decoder;
    const size_t first_row = random.below(256);
    for (size_t row = first_row; row < first_row + lost; ++row) {
      ParityDecoder::Equation equation{.sum = Bytes(70)};
      for (size_t rank = 0; rank < members.size(); ++rank) {
        const std::uint8_t factor = parity_coefficient(static_cast<std::uint8_t>(row), rank);
        equation.terms.push_back({static_cast<Seq>(rank), factor});
        add_multiple(equation.sum, factor, members[rank]);
      }
      decoder.add(equation);
    }
    for (size_t rank = lost; rank < members.size(); ++rank) {
      decoder.substitute(static_cast<Seq>(rank), members[rank]);
    }
    size_t rebuilt = 0;
    for (; const auto solved = decoder.take_solved(); ++rebuilt) {
      EXPECT_EQ(solved->sum, members.at(solved->terms.front().seq));
    }
    EXPECT_EQ(rebuilt, lost);
  }
}

}  // namespace
}  // namespace lockstep
