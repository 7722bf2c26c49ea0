#pragma once

#include <string>

#include "model/costs/designs.h"

namespace tenure::model::costs {

// Some work, and one figure for what it costs. The figure is infinite if the work does not end.
struct Load {
  std::string_view name;
  std::string_view figure;
  double (*measure)(const Shape& shape, const Design& design);
};

std::span<const Load> loads();

}  // namespace tenure::model::costs
