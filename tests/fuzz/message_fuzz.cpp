// The wire's encoding, by itself: whatever bytes a reader accepts must mean one thing.

#include "core/clock/messages.h"
#include "core/host/messages.h"
#include "core/link/wire.h"
#include "core/marks/numbering.h"
#include "core/telemetry/messages.h"
#include "core/tree/routes.h"
#include "tests/fuzz/target.h"

namespace lockstep::fuzz {
namespace {

using message_detail::Structure;

/// Gives every field a value from the script, so that a message starts out well formed.
template <class T>
void fill(Reader& script, T& value) {
  if constexpr (requires { value.text = encode_body(value.body); }) {
    fill(script, value.body);
    value.text = encode_body(value.body);
  } else if constexpr (Structure<T>) {
    std::apply([&](auto&... field) { (fill(script, field), ...); }, T::fields(value));
  } else if constexpr (requires { value.has_value(); }) {
    if (script.take<std::uint8_t>() % 2 == 0) return;
    value = typename T::value_type{};
    fill(script, *value);
  } else if constexpr (requires { value.resize(0); }) {
    value.resize(script.take<std::uint8_t>() % 3);
    for (auto& item : value) fill(script, item);
  } else if constexpr (!Frozen<T>) {
    // A time out of range fails its reader, which must not end the script.
    Reader(script.raw(std::min(sizeof value, script.rest().size()))).get(value);
  }
}

template <class T>
void expect_one_meaning(ByteView bytes) {
  const std::optional<T> read = decode_body<T>(bytes);
  if (!read) return;
  const Bytes again = encode_body(*read);
  const std::optional<T> reread = decode_body<T>(again);
  require(reread && encode(*reread) == encode(*read), "what was read can be sent on unchanged");
}

template <class T>
void try_message(ByteView input) {
  expect_one_meaning<T>(input);

  Reader edits(input);
  Reader script(input.last(input.size() * 3 / 4));
  T sent{};
  fill(script, sent);
  Bytes bytes = encode_body(sent);
  const std::optional<T> read = decode_body<T>(bytes);
  require(read && encode(*read) == encode(sent), "a message comes back as it was sent");
  require(!decode_body<T>(ByteView(bytes).first(edits.take<std::uint16_t>() % bytes.size())),
          "a message that is cut short is refused");
  mutate(edits, bytes);
  expect_one_meaning<T>(bytes);
}

template <class... T>
void try_messages(ByteView input) {
  (try_message<T>(input), ...);
}

}  // namespace
}  // namespace lockstep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  using namespace lockstep;
  fuzz::try_messages<wire::Hello, Order, Probe, Offer, Signed<DirectoryPage>, UpHead, Hello,
                     ClockProbe, ClockReport, Solution, NodeReport, Numbering>({data, size});
  return 0;
}
