#pragma once

#include "core/feed/signed_epoch.h"
#include "core/source/intake.h"

namespace lockstep {

/// Tables and padding alone are the same bytes from any encoder of one make, and at many places
/// in one stream.
bool can_be_landmark(const Intake::Piece& piece);

/// `piece` must have ended and been numbered. The epoch has given it `number` and `capture`.
Landmark landmark_of(const Intake::Piece& piece, FrameNumber number, FeedTime capture);

/// Whether the intake holds a frame with the landmark's bytes.
bool holds_landmark(const Intake& intake, const Landmark& landmark);

}  // namespace lockstep
