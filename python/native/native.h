// What the parts of tenure._native share. A function that fails has set a Python exception.
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <string.h>
#include <tenure/tenure.h>

// results.c: from the C interface's structs to the classes of tenure._values. These free them.
bool load_values(void);
PyObject* from_holder(tenure_holder* holder);
PyObject* from_lease(tenure_lease* lease);
PyObject* from_loss(tenure_loss* loss);
PyObject* from_lost_list(tenure_lost_list* list);
PyObject* from_definition(tenure_definition* definition);
PyObject* from_error(tenure_error* error);
// These return NULL. An exception from a signal handler takes the error's place.
PyObject* raise_error(tenure_error* error);
PyObject* refuse(const char* message);

// arguments.c. The results point into the arguments, and the lists are for PyMem_Free.
int to_name(PyObject* text, const char** name);
// Each item is a name or a Request.
const char** to_names(PyObject* tuple);
// Each item is a Request, or a name that takes the rest from `model`.
tenure_request* to_requests(PyObject* tuple, PyObject* model);
