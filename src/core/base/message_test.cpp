#include "core/base/message.h"

#include <gtest/gtest.h>

#include "core/base/address.h"
#include "core/base/random.h"
#include "core/base/time.h"

namespace lockstep {
namespace {

enum class Colour : std::uint8_t { kRed, kGreen };
enum class Id : std::uint64_t {};

struct Item {
  std::uint16_t size = 0;
  std::string name;

  bool operator==(const Item&) const = default;
  static auto fields(auto& self) { return std::tie(self.size, self.name); }
};

struct GrownItem {
  std::uint16_t size = 0;
  std::string name;
  std::uint32_t weight = 7;
  std::vector<Item> parts;

  bool operator==(const GrownItem&) const = default;
  static auto fields(auto& self) { return std::tie(self.size, self.name, self.weight, self.parts); }
};

template <class Inner>
struct Everything {
  bool flag = false;
  std::int16_t step = 0;
  std::uint64_t count = 0;
  float rate = 0;
  Colour colour{};
  Id id{};
  Duration span{};
  FeedTime time{};
  std::optional<std::uint8_t> maybe;
  Inner inner;
  std::optional<Inner> optional_inner;
  std::vector<Inner> list;
  std::vector<Id> ids;
  std::vector<std::string> texts;
  std::array<std::uint8_t, 3> key{};
  Address address;
  std::vector<Address> addresses;

  bool operator==(const Everything&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.flag, self.step, self.count, self.rate, self.colour, self.id, self.span,
                    self.time, self.maybe, self.inner, self.optional_inner, self.list, self.ids,
                    self.texts, self.key, self.address, self.addresses);
  }
};

template <class Inner>
Everything<Inner> example(const Inner& inner, const Inner& blank) {
  return {true,
          -2,
          300,
          1.5F,
          Colour::kGreen,
          Id{9},
          -3ms,
          FeedTime{5s},
          0,
          inner,
          blank,
          {inner, blank, inner},
          {Id{1}, Id{2}},
          {"a", ""},
          {1, 2, 3},
          Address::v4(0x7f000001, 80),
          {Address{}}};
}

const Item kItem{4, "four"};
const GrownItem kGrown{4, "four", 99, {kItem}};

TEST(Message, ComesBackAsItWasSent) {
  for (const auto& sent : {example(kItem, {}), Everything<Item>{}}) {
    EXPECT_EQ(decode_body<Everything<Item>>(encode_body(sent)), sent);
  }
}

// Releases must agree on these bytes for as long as the wire's version stands.
TEST(Message, IsATypeALengthAndProtocolBuffers) {
  EXPECT_EQ(encode_message(Colour::kGreen, Item{300, "ab"}),
            (Bytes{1, 7, 0x08, 0xac, 0x02, 0x12, 2, 'a', 'b'}));
  EXPECT_EQ(encode_body(std::int8_t{-1}, 1.0F, Id{1}, std::vector{Item{}, Item{1}}),
            (Bytes{22, 0x08, 1, 0x15, 0, 0,    0x80, 0x3f, 0x19, 1,    0, 0,
                   0,  0,    0, 0,    0, 0x22, 0,    0x22, 2,    0x08, 1}));
}

TEST(Message, AnOlderReaderSkipsAddedFieldsAtEveryDepth) {
  EXPECT_EQ(decode_body<Everything<Item>>(encode_body(example(kGrown, {}))), example(kItem, {}));
}

TEST(Message, ANewerReaderTakesMissingFieldsForZero) {
  EXPECT_EQ(decode_body<Everything<GrownItem>>(encode_body(example(kItem, {}))),
            example(GrownItem{4, "four", 0}, GrownItem{.weight = 0}));
}

TEST(Message, ABareValueCanGrowIntoAStructure) {
  EXPECT_EQ(decode_body<Item>(encode_body(std::uint16_t{4})), Item{4});
  EXPECT_EQ(decode_body<std::uint16_t>(encode_body(kItem)), 4);
}

TEST(Message, TellsAnEmptyListFromNone) {
  using List = std::optional<std::vector<Item>>;
  for (const List& list : {List(), List(std::in_place), List({kItem})}) {
    EXPECT_EQ(decode_body<List>(encode_body(list)).value(), list);
  }
}

TEST(Message, LeavesWhatFollowsItsBody) {
  Bytes bytes = encode_body(kItem);
  bytes.push_back(42);
  ByteView rest = bytes;
  EXPECT_EQ(take_body<Item>(rest), kItem);
  EXPECT_TRUE(std::ranges::equal(rest, Bytes{42}));
}

TEST(Message, IsRefusedWhereverItIsCutShort) {
  const Bytes whole = encode_body(example(kGrown, {}));
  for (size_t size = 0; size < whole.size(); ++size) {
    EXPECT_FALSE(decode_body<Everything<GrownItem>>(ByteView(whole).first(size))) << size;
  }
}

TEST(Message, IsRefusedIfMalformed) {
  for (const Bytes& bytes : {
           Bytes{4, 0x08, 0x80, 0x80, 0x04},  // too large for its field
           Bytes{3, 0x0a, 1, 'a'},            // text in the place of a number
           Bytes{2, 0x10, 1},                 // a number in the place of text
           Bytes{4, 0x08, 1, 0x08, 2},        // twice
           Bytes{4, 0x12, 0, 0x08, 1},        // out of order
           Bytes{3, 0x12, 2, 'a', 'b'},       // running past the body's end
           Bytes{3, 0x7a, 9, 0},              // an unknown field that does so
           Bytes{2, 0x00, 0},                 // field number 0
           Bytes{1, 0x7f},                    // no such wire type
       }) {
    EXPECT_FALSE(decode_body<Item>(bytes)) << testing::PrintToString(bytes);
  }
  EXPECT_FALSE(decode_body<bool>(encode_body(2U)));
  EXPECT_FALSE(decode_body<Duration>(encode_body(INT64_MAX)));
  EXPECT_FALSE(decode_body<FeedTime>(encode_body(Id{INT64_MAX})));
  EXPECT_FALSE(decode_body<std::vector<Id>>(encode_body(Bytes(9))));
  EXPECT_FALSE((decode_body<std::array<std::uint8_t, 3>>(encode_body(Bytes(4)))));
  EXPECT_FALSE(decode_body<Address>(encode_body(Bytes(19))));
}

TEST(Message, ListsAreSplitToFitAndLoseOnlyWhatNeverCould) {
  Random random(1);
  std::vector<Item> items(500);
  for (Item& item : items) item.name.resize(random.below(320), 'x');
  std::vector<Item> arrived;
  for (const Bytes& message : encode_lists(Colour::kRed, items, 300)) {
    EXPECT_LE(message.size(), 300);
    const auto list = decode_body<std::vector<Item>>(ByteView(message).subspan(1)).value();
    arrived.insert(arrived.end(), list.begin(), list.end());
  }
  const auto is_too_long = [](const Item& item) { return item.name.size() > 290; };
  std::erase_if(items, is_too_long);
  EXPECT_EQ(arrived, items);
}

}  // namespace
}  // namespace lockstep
