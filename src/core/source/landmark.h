#pragma once

#include "core/feed/signed_epoch.h"
#include "core/source/intake.h"

namespace lockstep {

/// `piece` must have ended and been numbered. The epoch has given it `number` and `capture`.
Landmark landmark_of(const Intake::Piece& piece, FrameNumber number, FeedTime capture);

}  // namespace lockstep
