#include "lab/intruders/lies.h"

#include <fmt/format.h>

#include "core/clock/messages.h"
#include "core/control/gossip.h"
#include "core/host/attendance.h"
#include "core/host/messages.h"
#include "core/host/twin_notes.h"
#include "core/link/wire.h"
#include "core/source/input_loans.h"
#include "core/telemetry/messages.h"
#include "core/tree/routes.h"

namespace lockstep::test {
namespace {

using enum Twist;

constexpr std::array kTwistNames{"zero",  "most",   "least",     "one-more",   "one-less",
                                 "ahead", "behind", "far-ahead", "far-behind", "stale"};

template <class T>
T pick(Twist twist, std::initializer_list<T> in_order_of_twists) {
  return std::data(in_order_of_twists)[static_cast<size_t>(twist)];
}

/// Wraps as the wire does.
template <std::integral T>
void twist_number(T& value, Twist twist, T most, std::uint64_t near, std::uint64_t far) {
  const auto old = static_cast<std::uint64_t>(value);
  const auto top = static_cast<std::uint64_t>(most);
  // Half way round is as far as a counter that wraps can be from the truth.
  const std::uint64_t least = std::is_signed_v<T> ? -top : old + (top / 2);
  value = static_cast<T>(pick<std::uint64_t>(
      twist, {0, top, least, old + 1, old - 1, old + near, old - near, old + far, old - far}));
}

// Each of these returns false if the twist means nothing new for such a field.

bool bend(bool& value, Twist twist) {
  value = twist == kMost;
  return twist <= kMost;
}
template <std::integral T>
bool bend(T& value, Twist twist) {
  twist_number(value, twist, std::numeric_limits<T>::max(), sizeof value == 1 ? 3 : 150,
               sizeof value == 1 ? 40 : 4096);
  return true;
}
bool bend(Low24& value, Twist twist) {
  std::uint64_t number = value.nearest_to(0);
  twist_number<std::uint64_t>(number, twist, 0xffffff, 150, 4096);
  value = number;
  return true;
}
template <std::floating_point T>
bool bend(T& value, Twist twist) {
  const double old = value;
  value = static_cast<T>(pick<double>(twist, {0, std::numeric_limits<T>::max(), NAN, old + 4e-5,
                                              old - 4e-5, old + 0.04, old - 0.04, old + 3, -3}));
  return true;
}
template <class T>
  requires std::is_enum_v<T>
bool bend(T& value, Twist twist) {
  auto number = static_cast<std::underlying_type_t<T>>(value);
  bend(number, twist);
  value = static_cast<T>(number);
  return sizeof value <= 2 || twist <= kOneMore;
}
template <class Rep, class Period>
bool bend(std::chrono::duration<Rep, Period>& value, Twist twist) {
  Rep count = value.count();
  if constexpr (std::is_same_v<Rep, std::int64_t>) {
    twist_number(count, twist, INT64_MAX / 3, Duration(40ms).count(), Duration(5s).count());
  } else {
    bend(count, twist);
  }
  value = std::chrono::duration<Rep, Period>{count};
  return true;
}
template <class Clock>
bool bend(std::chrono::time_point<Clock, Duration>& value, Twist twist) {
  Duration since = value.time_since_epoch();
  bend(since, twist);
  value = std::chrono::time_point<Clock, Duration>{since};
  return true;
}
template <class T, size_t N>
bool bend(std::array<T, N>& values, Twist twist) {
  for (T& value : values) bend(value, twist);
  return twist <= kMost;
}
bool bend(std::string& text, Twist twist) {
  text = twist == kZero ? "" : twist == kMost ? std::string(400, '\xff') : "far";
  return twist <= kLeast;
}
template <class T>
bool bend(std::optional<T>& value, Twist twist) {
  value = twist == kZero ? std::nullopt : std::optional(value.value_or(T{}));
  return twist <= kMost;
}
template <class T>
bool bend(std::vector<T>& values, Twist twist) {
  const T last = values.empty() ? T{} : values.back();
  const size_t size = values.size();
  const size_t most = 700 / listed_bytes(last);
  if (twist > kOneLess) return false;
  values.resize(pick<size_t>(twist, {0, most, 1, size + 1, std::max<size_t>(size, 1) - 1}), last);
  return true;
}

/// Calls `visit` on each field that lies on the way to `goal`, or on every field if that is empty.
template <class T>
void walk(T& value, const std::string& place, const std::string& goal, const auto& visit) {
  if (!goal.empty() && !(goal + '.').starts_with(place + '.')) return;
  if constexpr (requires { value.text = encode_body(value.body); }) {
    walk(value.body, place + ".0", goal, visit);
    walk(value.signature, place + ".1", goal, visit);
    // A lie about the signature alone leaves the text as it was signed, since it encodes the same.
    value.text = encode_body(value.body);
  } else if constexpr (HasFields<T> && !std::is_same_v<T, Low24>) {
    int index = 0;
    std::apply(
        [&](auto&... field) {
          (walk(field, fmt::format("{}.{}", place, index++), goal, visit), ...);
        },
        T::fields(value));
  } else {
    if (goal.empty() || place == goal) visit(value, place);
    if (place == goal) return;
    if constexpr (requires { value.has_value(); }) {
      if (!value) value = typename T::value_type{};
      walk(*value, place + ".in", goal, visit);
    } else if constexpr (requires { value.emplace_back(); }) {
      if (value.empty()) value.emplace_back();
      for (auto& element : value) walk(element, place + ".each", goal, visit);
    }
  }
}

/// A message's body: these in a row, and then whatever follows them.
template <class... T>
struct Body {
  std::tuple<T...> values;
  static auto& fields(auto& self) { return self.values; }

  /// What cannot be read stays blank.
  static Body take(ByteView& bytes)
    requires(sizeof...(T) > 1)
  {
    return {take_body<std::tuple<T...>>(bytes).value_or(std::tuple<T...>{})};
  }
  static Body take(ByteView& bytes)
    requires(sizeof...(T) == 1)
  {
    return {{take_body<T>(bytes).value_or(T{})...}};
  }
  [[nodiscard]] Bytes as_message(std::uint8_t type) const {
    return std::apply([&](const T&... each) { return encode_message(type, each...); }, values);
  }
};

/// The same for a message with a fixed layout.
template <class... T>
struct FixedBody {
  std::tuple<T...> values;
  static auto& fields(auto& self) { return self.values; }

  static FixedBody take(ByteView& bytes) {
    Reader reader(bytes);
    auto body = reader.take<FixedBody>();
    bytes = reader.rest();
    return body;
  }
  [[nodiscard]] Bytes as_message(std::uint8_t type) const { return encode(type, *this); }
};

template <class Message>
void tell_in(const Lie& lie, Bytes& message, ByteView first, NodeId victim) {
  ByteView rest = ByteView(message).subspan(1);
  auto body = Message::take(rest);
  Bytes stale;
  if (lie.twist == kStale) {
    ByteView first_body = first.subspan(1);
    auto old = Message::take(first_body);
    walk(old, "", lie.field, [&](auto& field, const auto&) { stale = encode(field); });
  }
  walk(body, "", lie.field, [&]<class Field>(Field& field, const auto&) {
    if (lie.twist == kStale) return Reader(stale).get(field);
    bend(field, lie.twist);
    if constexpr (std::is_same_v<Field, NodeId>) field = lie.twist == kLeast ? victim : field;
  });
  Bytes told = body.as_message(lie.type);
  Writer(told).raw(rest);
  message = std::move(told);
}

class Catalogue {
 public:
  Catalogue() {
    add_body<FixedBody<std::uint64_t>>("ping", wire::MessageType::kPing);
    add_body<FixedBody<std::uint64_t>>("pong", wire::MessageType::kPong);
    add<LocalTime>("check", wire::MessageType::kCheck);
    add<LocalTime>("checked", wire::MessageType::kChecked);
    add<bool>("ask-addresses", wire::MessageType::kAskAddresses);
    add<std::optional<Address>>("addresses", wire::MessageType::kAddresses);
    add<bool>("duplicate", wire::MessageType::kDuplicate);
    add<bool>("losing", wire::MessageType::kLosing);
    add<bool>("trial", wire::MessageType::kTrial);
    add<bool>("tried", wire::MessageType::kTried);
    // A symbol's header and first byte; a parity's row, first members and first bytes.
    add_body<
        FixedBody<DataHead, std::uint16_t, std::uint16_t, std::uint32_t, Millis16, std::uint8_t>>(
        "data", FeedMessage::kData);
    add_body<FixedBody<DataHead, std::uint8_t, std::uint8_t, std::uint8_t, std::uint64_t>>(
        "parity", FeedMessage::kParity);
    add<Order>("order", FeedMessage::kOrder);
    add<Probe>("probe", TreeMessage::kProbe);
    add<Offer>("offer", TreeMessage::kOffer);
    add<SignedEpoch>("show", TreeMessage::kShow);
    add<DirectoryRequest>("ask-directory", TreeMessage::kAskDirectory);
    add<Signed<DirectoryPage>>("directory", TreeMessage::kDirectoryPage);
    add<UpHead>("up", TreeMessage::kUp);
    add<DownHead>("down", TreeMessage::kDown);
    add<ClockProbe>("clock-probe", ClockMessage::kProbe);
    add<Solution>("solution", ClockMessage::kSolution);
    add<std::uint64_t, std::vector<std::uint32_t>, bool, Position, bool>("sums", control(0));
    add<std::uint64_t, std::vector<std::uint32_t>, bool, Position, bool>("sums-in-answer",
                                                                         control(1));
    add<std::uint64_t, std::vector<RevocationSet::Fingerprint>>("inventory", control(2));
    add<ControlRecord>("record", control(3));
    add<Digest, Bytes, std::vector<std::uint32_t>, std::uint32_t, std::uint32_t>(
        "stock", ControlMessage::kStock);
    add<Digest, std::uint32_t, Bytes>("slice-of-change", ControlMessage::kSliceOfChange);
    add<Letter, std::uint64_t, std::uint32_t, std::uint32_t, Bytes>("slice",
                                                                    ControlMessage::kSlice);
    add<Letter, std::uint64_t, std::uint32_t, std::uint32_t>("slice-received",
                                                             ControlMessage::kSliceReceived);
    add<InputLoans::Request>("ask-for-input", SourceMessage::kAskForInput);
    add<InputLoans::Packets>("input", SourceMessage::kInput);
    add<Introduction>("introduction", HostMessage::kIntroduction);
    add<FeedTag>("ask-tag", HostMessage::kAskTag);
    add<Hello>("hello", HostMessage::kHello);
    add<ReachPage>("reach", HostMessage::kReach);
    add<bool>("ask-dates", HostMessage::kAskDates);
    add<std::vector<FeedDate>>("dates", HostMessage::kDates);
    add<Parcel>("parcel", HostMessage::kParcel);
    add<CheckIn>("check-in", HostMessage::kCheckIn);
    add<CheckInAnswer>("check-in-answer", HostMessage::kCheckInAnswer);
    add<std::vector<PassedCheckIn>>("check-ins", HostMessage::kCheckIns);
    add<Signed<TwinNote>>("twin-note", HostMessage::kTwinNote);
    add<Announcement>("announce", TreeMessage::kAnnounce, true);
    add<ClockReport>("clock-report", ClockMessage::kReport, true);
    add<NodeReport>("report", TelemetryMessage::kReport, true);
    add<Receipt>("receipt", TelemetryMessage::kReceipt, true);
    add<std::vector<NodeId>>("quiet-children", TelemetryMessage::kQuietChildren, true);
  }

  std::vector<Lie> lies;
  std::map<std::uint8_t, void (*)(const Lie&, Bytes&, ByteView, NodeId)> tellers;

 private:
  static int control(int type) { return static_cast<int>(Channel::kControl) + type; }

  template <class... T>
  void add(std::string_view name, auto type, bool is_routed = false) {
    add_body<Body<T...>>(name, type, is_routed);
  }

  template <class Message>
  void add_body(std::string_view name, auto type, bool is_routed = false) {
    const auto byte = static_cast<std::uint8_t>(type);
    tellers[byte] = tell_in<Message>;
    Message blank;
    walk(blank, "", "", [&](const auto& field, const std::string& place) {
      for (size_t number = 0; number < kTwistNames.size(); ++number) {
        const auto twist = static_cast<Twist>(number);
        if (auto copy = field; twist == kStale || bend(copy, twist)) {
          lies.push_back({name, byte, is_routed, place, twist});
        }
      }
    });
  }
};

const Catalogue& catalogue() {
  static const Catalogue kCatalogue;
  return kCatalogue;
}

}  // namespace

std::string Lie::name() const {
  return fmt::format("{}{}={}", message, field, kTwistNames.at(static_cast<size_t>(twist)));
}

const std::vector<Lie>& every_lie() { return catalogue().lies; }

std::vector<Lie> lie_with_others(size_t index, size_t others, Random& random) {
  std::vector lies{every_lie().at(index)};
  std::vector<Lie> alike;
  std::ranges::copy_if(every_lie(), std::back_inserter(alike),
                       [&](const Lie& lie) { return lie.type == lies[0].type; });
  while (lies.size() <= others) lies.push_back(alike[random.below(alike.size())]);
  return lies;
}

void tell(const Lie& lie, Bytes& message, ByteView first, NodeId victim) {
  catalogue().tellers.at(lie.type)(lie, message, first, victim);
}

}  // namespace lockstep::test
