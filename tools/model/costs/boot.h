#pragma once

#include "model/costs/fleet.h"

namespace tenure::model::costs {

// What a joiner reads before it claims an ID.
enum class Survey { kEveryId, kOneGroup };

// Every host boots within a second, and takes an ID whose pages it must clear.
double seconds_to_boot(const Shape& shape, Survey survey);

}  // namespace tenure::model::costs
