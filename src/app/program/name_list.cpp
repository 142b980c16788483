#include "app/program/name_list.h"

#include <algorithm>

#include "os/net/file_descriptor.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kRetry = 1s;

bool has_route(const Address& address) {
  const SocketAddress name(address);
  const FileDescriptor trial(socket(name.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return connect(trial.get(), name.get(), name.size()) == 0;
}

/// Leaves out the family that this host lacks.
std::vector<Address> resolve_usable(const HostPort& place) {
  std::vector<Address> addresses = resolve(place);
  if (std::ranges::any_of(addresses, has_route)) std::erase_if(addresses, std::not_fn(has_route));
  return addresses;
}

}  // namespace

NameList::NameList(Mailbox& mailbox, EventSink& events, Listener on_change)
    : mailbox_(mailbox), events_(events), on_change_(std::move(on_change)) {}

void NameList::set(const std::vector<HostPort>& places) {
  if (std::exchange(places_, places) == places) return;
  std::erase_if(entries_,
                [&](const auto& entry) { return std::ranges::count(places, entry.first) == 0; });
  for (const HostPort& place : places) {
    Entry& entry = entries_[place];
    if (const auto address = place.numeric()) entry = {{*address}, kNever};
  }
  publish();
}

void NameList::use_both_families(bool both) {
  if (std::exchange(both_families_, both) != both) publish();
}

void NameList::tick(LocalTime now, Duration max_age) {
  for (auto& [place, entry] : entries_) {
    if (now - (entry.failing ? kRetry : max_age) < entry.answered_at) continue;
    look_up(place);
    entry.answered_at = kNever;
  }
}

void NameList::look_up(const HostPort& place) {
  mailbox_.run_aside([this, place]() -> Mailbox::Task {
    try {
      return
          [this, place, addresses = resolve_usable(place)] { handle_answer(place, addresses, ""); };
    } catch (const std::exception& error) {
      return [this, place, why = std::string(error.what())] { handle_answer(place, {}, why); };
    }
  });
}

void NameList::handle_answer(const HostPort& place, std::vector<Address> addresses,
                             const std::string& error) {
  const auto found = entries_.find(place);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  if (addresses.empty() && !entry.failing) {
    events_.report({.severity = Severity::kWarning,
                    .name = "lookup_failed",
                    .message = error + "; trying again every second"});
  }
  entry.failing = addresses.empty();
  entry.answered_at = local_now();
  if (entry.failing || std::ranges::is_permutation(addresses, entry.addresses)) return;
  entry.addresses = std::move(addresses);
  publish();
}

void NameList::publish() const {
  std::vector<Address> all;
  for (const HostPort& place : places_) {
    const std::vector<Address>& addresses = entries_.at(place).addresses;
    const bool takes_all = both_families_ || std::ranges::none_of(addresses, &Address::is_v4);
    std::ranges::copy_if(addresses, std::back_inserter(all),
                         [&](const Address& address) { return takes_all || address.is_v4(); });
  }
  on_change_(std::move(all));
}

}  // namespace lockstep
