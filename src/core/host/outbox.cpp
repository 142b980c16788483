#include "core/host/outbox.h"

#include "core/base/codec.h"
#include "core/base/invariant.h"
#include "core/host/messages.h"

namespace lockstep {
namespace {

using Length = std::uint16_t;
constexpr size_t kLoneOverhead = sizeof(HostMessage) + sizeof(Length);

}  // namespace

bool Outbox::send(LocalTime now, Target to, ByteView head, ByteView body) {
  ENSURE_IN_TESTS(is_gathering_ || bundles_.empty(), "no message is held beyond the gathering");
  const size_t size = head.size() + body.size();
  // A large message gains nothing, and a padded offer must keep the size that it tests.
  if (!is_gathering_ || size > kSafeMessageBytes / 2) return send_alone(now, to, head, body);
  if (const Path* path = std::get_if<Path>(&to); path != nullptr && !links_.address_of(*path)) {
    return false;
  }
  Bundle& bundle = bundles_[to];
  if (bundle.bytes.size() + sizeof(Length) + size > kSafeMessageBytes) {
    send_bundle(now, to, std::exchange(bundle, {}));
  }
  bundle.bytes.reserve(kSafeMessageBytes);
  Writer writer(bundle.bytes);
  if (bundle.messages++ == 0) writer.put(HostMessage::kBundle);
  writer.put(static_cast<Length>(size));
  writer.raw(head);
  writer.raw(body);
  return true;
}

bool Outbox::send_alone(LocalTime now, Target to, ByteView head, ByteView body) {
  flush(now, to);
  return std::visit([&](auto target) { return links_.send(now, target, head, body); }, to);
}

void Outbox::flush(LocalTime now, Target to) {
  if (const auto held = bundles_.extract(to)) send_bundle(now, to, held.mapped());
}

void Outbox::send_gathered(LocalTime now) {
  is_gathering_ = false;
  for (const auto& [to, bundle] : std::exchange(bundles_, {})) send_bundle(now, to, bundle);
}

void Outbox::send_bundle(LocalTime now, Target to, const Bundle& bundle) {
  ENSURE_IN_TESTS(bundle.messages > 0 && bundle.bytes.size() <= kSafeMessageBytes,
                  "a bundle has a message, and fits any path");
  const ByteView bytes = ByteView(bundle.bytes).subspan(bundle.messages == 1 ? kLoneOverhead : 0);
  std::visit([&](auto target) { links_.send(now, target, bytes); }, to);
}

ByteView take_bundled(ByteView& body) {
  Reader reader(body);
  const ByteView message = reader.raw(reader.take<Length>());
  body = reader.rest();
  return message;
}

}  // namespace lockstep
