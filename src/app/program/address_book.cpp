#include "app/program/address_book.h"

#include <algorithm>

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// Enough while any server is heard, since it passes on the source's list of the others.
constexpr Duration kRelaxed = 30s;
constexpr Duration kUrgent = 500ms;
/// All other nodes depend on it, and it is a single name at a few hosts.
constexpr Duration kOwnName = 2s;
/// A parent and a backup answer several times in this.
constexpr Duration kSilence = 500ms;
/// A relay is listed under the address that it first links from, and more edges have IPv4.
constexpr Duration kHeadStartOfIpv4 = 1s;

}  // namespace

AddressBook::AddressBook(Mailbox& mailbox, EventSink& events, Host& host, const Config& config)
    : host_(host),
      heard_at_(local_now()),
      join_(mailbox, events, std::bind_front(&Host::set_join, &host)),
      own_(mailbox, events, [&host](const std::vector<Address>& addresses) {
        if (!addresses.empty()) host.set_public_address(addresses.front());
      }) {
  join_.set(config.join);
  if (config.public_name) own_.set({*config.public_name});
}

void AddressBook::tick(LocalTime now) {
  for (const Peer* peer : host_.links().peers()) {
    if (peer->role() != Role::kEdge) heard_at_ = std::max(heard_at_, peer->last_heard);
  }
  join_.use_both_families(now > heard_at_ + kHeadStartOfIpv4);
  join_.tick(now, now > heard_at_ + kSilence ? kUrgent : kRelaxed);
  own_.tick(now, kOwnName);
}

}  // namespace lockstep
