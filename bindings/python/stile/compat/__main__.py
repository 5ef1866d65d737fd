from . import folder

print(folder())
