#include "app/program/line_watch.h"

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kLookEvery = 1s;
constexpr Duration kNameAge = 2s;

}  // namespace

LineWatch::LineWatch(Mailbox& mailbox, EventSink& events, Port& port, Links& links,
                     std::vector<LineConfig> lines)
    : mailbox_(mailbox), port_(port), links_(links), lines_(std::move(lines)) {
  for (size_t index = 0; index < lines_.size(); ++index) {
    const LineConfig& line = lines_[index];
    if (std::holds_alternative<std::string>(line.place)) next_look_ = kLongAgo;
    if (!line.public_name) continue;
    const auto announce = [&links, index](const std::vector<Address>& addresses) {
      if (!addresses.empty()) links.set_line_address(index, addresses.front());
    };
    public_names_.emplace_back(mailbox, events, announce).set({*line.public_name});
  }
  announce_own_addresses();
}

void LineWatch::tick(LocalTime now) {
  for (NameList& name : public_names_) name.tick(now, kNameAge);
  if (now < next_look_) return;
  next_look_ = kNever;
  mailbox_.run_aside([this, places = places_of(lines_)]() -> Mailbox::Task {
    std::optional<LineOrigins> origins;
    try {
      origins = find_origins(places);
    } catch (const std::system_error&) {
      // A host that is short of descriptors or memory still has the lines that it had.
      origins.reset();
    }
    return [this, origins] {
      next_look_ = local_now() + kLookEvery;
      if (origins) port_.set_origins(*origins);
      announce_own_addresses();
    };
  });
}

void LineWatch::announce_own_addresses() {
  for (size_t index = 0; index < lines_.size(); ++index) {
    if (lines_[index].public_name) continue;
    const std::vector<Origin>& origins = port_.origins().at(index);
    std::optional<Address> address;
    if (!origins.empty()) address = {origins.front().address.ip, port_.address().port};
    links_.set_line_address(index, address);
  }
}

}  // namespace lockstep
