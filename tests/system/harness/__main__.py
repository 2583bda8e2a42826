"""What `isolation` runs inside the namespaces: python -m harness MODULE FUNCTION [--control] [--full]"""

import sys
import threading
from importlib import import_module

from .verdict import on_exception, on_exception_in_thread, unsure

sys.excepthook, threading.excepthook = on_exception, on_exception_in_thread
getattr(import_module(sys.argv[1]), sys.argv[2])()
unsure("the test gave no verdict")
