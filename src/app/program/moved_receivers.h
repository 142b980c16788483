#pragma once

#include "app/program/destinations.h"

namespace lockstep {

/// Before the outputs are set by `config`: where that moves a receiver between two feeds, or a feed
/// and the channel, passes on what it has had, so that no number steps back for it.
void move_receivers(const Config& config, ChannelOutputs& channel,
                    const std::map<std::string, Destinations*>& feeds);

}  // namespace lockstep
