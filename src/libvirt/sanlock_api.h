#pragma once

// sanlock's public headers, which are plain C and include nothing themselves.

#include <cstddef>
#include <cstdint>

extern "C" {
#include <sanlock.h>
#include <sanlock_admin.h>
#include <sanlock_resource.h>
#include <sanlock_rv.h>
}
