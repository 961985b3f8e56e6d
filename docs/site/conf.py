"""Sphinx's settings. See `build`, beside this file."""
import halyard

project = "Halyard"
release = halyard.__version__
html_title = f"Halyard {release}"
html_theme = "furo"
html_show_copyright = False
html_copy_source = False
highlight_language = "text"
extensions = ["myst_parser", "breathe", "sphinx.ext.autodoc", "sphinx.ext.napoleon"]

myst_heading_anchors = 4
suppress_warnings = ["myst.header", "misc.highlighting_failure"]

breathe_default_project = "halyard"
breathe_domain_by_extension = {"h": "c"}

autodoc_member_order = "bysource"
autodoc_typehints = "none"
autodoc_preserve_defaults = True
toc_object_entries = False  # Breathe 4.34 cannot give Sphinx 5.3 the anchors for them
