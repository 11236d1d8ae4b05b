# The baseline

The first version on which `quillmark bench storm` ran from start to finish with right answers.
Later versions are measured against it.
