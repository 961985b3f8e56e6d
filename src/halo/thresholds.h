// The halo layer's thresholds, each with its reason. The unit is in the type or at the end of the name.
#pragma once

#include <cstddef>
#include <cstdint>

namespace halyard::thresholds {

// Compression. journal/when-to-compress.md has the measurements.

// A section that is smaller than this is sent as it is, unless HALYARD_COMPRESS is on. It saves at most one packet.
constexpr size_t kSmallestCompressedBytes = 2048;
// From this size on, a compressed strip's original is kept with non-temporal stores. See journal/fewer-passes.md.
constexpr size_t kLeastStreamedOriginalBytes = 32'768;
// A history starts with so many strips, which is about where most settle. More would make each trial dearer.
constexpr size_t kFirstHistoryStrips = 8;
// A section counts as noise if compression leaves more than this share of its bytes.
constexpr double kNoiseShare = 0.9;
// A section that has shrunk may fail to for this many strips in a row. A jump in the data takes up to twelve strips to
// leave the history, and the fit a few more to settle.
constexpr uint32_t kStripsToRecoverFromAJump = 16;
// Noise is sent as it is for this many strips. Each further failure multiplies the pause, up to the limit.
constexpr uint32_t kFirstNoisePauseStrips = 64;
constexpr uint32_t kNoisePauseGrowth = 4;
constexpr uint32_t kLongestNoisePauseStrips = 4096;

// Members decide whether to compress once in each epoch of this many steps. They measure in its first half, and the
// second half is for the results to spread, which is enough for a periodic grid of 40 x 40 x 40.
constexpr uint64_t kEpochSteps = 128;
// Steps that are not measured after a switch. Compression needs them to fill its histories.
constexpr uint64_t kStepsToSettleCompressed = 8;
constexpr uint64_t kStepsToSettleRaw = 2;
// Steps for which a trial measures each choice. More would be surer, and would spend longer on the slower choice.
constexpr uint64_t kTrialSteps = 20;
// Compression must cut the cost of a step by this factor to count as the winner.
constexpr float kLeastGain = 1.03F;
// A win by this factor is beyond the noise of one trial. A smaller one changes the choice only if it is repeated.
constexpr float kDecisiveGain = 1.25F;
// A trial ends after this many steps if it is losing by that factor.
constexpr uint64_t kShortTrialSteps = 6;
// Each trial that confirms the choice multiplies the epochs until the next, up to the limit.
constexpr uint32_t kTrialGapGrowth = 8;
constexpr uint32_t kLongestTrialGapEpochs = 512;
// If the cost of a step changes by this factor, the next trial is brought forward, but to no sooner than this many
// epochs after the last. A rise must also pass what the other choice then cost.
constexpr float kChangeThatForcesATrial = 1.4F;
constexpr uint32_t kShortestForcedGapEpochs = 8;

}  // namespace halyard::thresholds
